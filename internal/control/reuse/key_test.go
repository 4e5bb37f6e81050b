package reuse

import (
	"fmt"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/sameness"
)

// Bugs 7102 and 7103 may have spoilt what is filed under such a recipe.
func TestOnlyTasksWithRangesOrFriendsLeaveTheRecipeOfRelease09(t *testing.T) {
	for _, strict := range []bool{false, true} {
		info := &queue.Info{Spec: &api.TaskSpec{Program: &api.Program{StrictInputs: strict}}}
		old := sameness.Of(sameness.Step).AddBytes(fmt.Append(nil, "numbered", info.ToldItsNumber())).Add(info.GetSpec()).AddBytes(nil).AddBytes(nil).AddBytes(nil).Key()
		if same := recipeOf(info, [3]tree{}) == old; same == strict {
			t.Errorf("strict: %v, and it has the old recipe: %v", strict, same)
		}
	}
}
