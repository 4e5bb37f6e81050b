package userapi

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// As 0.5.0 logged it, a merge is shared with all of its owner's groups.
func TestNothingIsBuiltOnAnOldMergeByAStrangerToItsSource(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	db, err := pebble.Open(t.TempDir(), &pebble.Options{})
	check(err)
	defer db.Close()
	q, b := queue.New(), db.NewIndexedBatch()
	defer b.Close()
	check(q.Restore(db))
	submit := func(info *queue.Info) uint64 {
		var pages queue.Pager
		check(pages.Add(&queue.Plan{}))
		info.Spec, info.Span, info.Total = &api.TaskSpec{}, 1, 1
		cmd, err := queue.Encode(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
			Info: info, Pages: pages.Take(), Seal: &queue.Seal{}, MaxQueued: 10, MaxQueuedPerUser: 10,
		}}})
		check(err)
		result, err := q.Apply(b, time.Now(), cmd)
		check(err)
		check(result.(queue.Result).Err)
		return result.(queue.Result).ID
	}
	source := submit(&queue.Info{User: "ada", Groups: []string{"higgs"}})
	merge := submit(&queue.Info{User: "bob", Groups: []string{"higgs", "outreach"}, Merges: "o", Sources: []uint64{source}})
	for group, want := range map[string]error{"higgs": nil, "outreach": record.ErrDenied} {
		ctx := auth.WithCaller(t.Context(), &api.Claims{Role: api.Role_ROLE_USER, Name: "carol", Groups: []string{group}})
		if _, err := readOriginal(ctx, b, merge); !errors.Is(err, want) {
			t.Errorf("a member of %s gets %v, want %v", group, err, want)
		}
	}
}
