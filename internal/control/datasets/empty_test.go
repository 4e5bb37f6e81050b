package datasets

import (
	"strings"
	"testing"
)

func TestAFolderThatIsEmptyOnOneDataServerNeedsTheUsersWord(t *testing.T) {
	empty, all := []emptyFolder{{where: "the data server d2", path: "run", ordinary: true}}, func(string) bool { return true }
	if err := (&lister{}).checkUnused(empty, all); err == nil || !strings.Contains(err.Error(), `"run" is empty at the data server d2`) {
		t.Errorf("without --skip-empty-folders: %v", err)
	}
	if err := (&lister{skipEmpty: true}).checkUnused(empty, all); err != nil {
		t.Errorf("with it: %v", err)
	}
}
