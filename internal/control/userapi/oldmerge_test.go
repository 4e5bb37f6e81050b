package userapi

import (
	"errors"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// As 0.5.0 logged it, a merge is shared with all of its owner's groups.
func TestNothingIsBuiltOnAnOldMergeByAStrangerToItsSource(t *testing.T) {
	l := newLog(t)
	source := l.submit(&queue.Info{User: "ada", Groups: []string{"higgs"}})
	merge := l.submit(&queue.Info{User: "bob", Groups: []string{"higgs", "outreach"}, Merges: "o", Sources: []uint64{source}})
	for group, want := range map[string]error{"higgs": nil, "outreach": record.ErrDenied} {
		ctx := auth.WithCaller(t.Context(), &api.Claims{Role: api.Role_ROLE_USER, Name: "carol", Groups: []string{group}})
		if _, err := readOriginal(ctx, l.batch, merge); !errors.Is(err, want) {
			t.Errorf("a member of %s gets %v, want %v", group, err, want)
		}
	}
}
