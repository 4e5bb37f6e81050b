package userapi

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// A client lays new files over a task's, since only it can join two trees. So the leader checks that it started from
// the newest, and names the waiting merges with files of their own, to which it must pass them on. Such a merge that they have not
// reached never starts. Any other takes its task's newest files as it starts.

func bundleOf(v *queue.View) string { return v.Info.GetSpec().GetBundle().GetStored().GetObject() }

// lastSent is the place in a chain of the task or retry that brought its newest files.
func lastSent(chain queue.Chain) int {
	i := len(chain) - 1
	for i > 0 && bundleOf(chain[i]) == bundleOf(chain[i-1]) {
		i--
	}
	return i
}

// filesSince is the id of that task or retry. Ids rise, so it also says which of two chains got files later.
func filesSince(chain queue.Chain) uint64 {
	v := chain[lastSent(chain)]
	return max(v.ID, v.Info.GetFilesSince())
}

// checkLaidOver refuses a bundle that was made from other files than a task now has.
func checkLaidOver(chain queue.Chain, object *string) error {
	holder, err := holderOfFiles(chain)
	if err == nil && object != nil && *object != bundleOf(holder[len(holder)-1]) {
		return justSent(holder)
	}
	return err
}

// holderOfFiles is the chain whose newest files a task has, or as a merge with none of its own would start with.
func holderOfFiles(chain queue.Chain) (queue.Chain, error) {
	for borrows(chain) && chain[len(chain)-1].Info.GetUnplanned() {
		source, err := chain[0].Merged()
		if errors.Is(err, record.ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		chain = source
	}
	return chain, nil
}

func justSent(chain queue.Chain) error {
	return record.Refuse(record.ErrTooEarly, "retry %d has just given task %d other files: repeat the command, so that it keeps those", filesSince(chain), chain[0].ID)
}

// checkFollows refuses to give a merge the files of a retry that is no longer the last to have brought any.
func checkFollows(r pebble.Reader, merge queue.Chain, retry uint64) error {
	if retry == 0 || merge[0].Info.GetMerges() == "" {
		return nil
	}
	source, err := queue.ReadChain(r, merge[0].Info.GetSources()[0])
	if err == nil && filesSince(source) != retry {
		return justSent(source)
	}
	return err
}

// borrows reports whether neither a merge nor any retry of it was sent files.
func borrows(merge queue.Chain) bool { return merge[0].Info.GetBorrowsFiles() && lastSent(merge) == 0 }

// takeMergeFiles gives a merge that is starting the newest files of the task that it merges, or refuses if it has older ones of its own.
func (t *draft) takeMergeFiles(task uint64) error {
	merge, err := queue.ReadChain(t.r, cmp.Or(t.info.GetRetryOf(), task))
	if err != nil {
		return err
	}
	source, err := queue.ReadChain(t.r, t.info.GetSources()[0])
	switch {
	case err != nil || filesSince(source) <= filesSince(merge):
		return err
	case !borrows(merge):
		return record.Refuse(record.ErrTooEarly, "retry %d gave task %d new files, which this merge lacks: run `tess merge` again, or send them with `tess retry %d --send PATH`",
			filesSince(source), source[0].ID, merge[0].ID)
	}
	spec := t.info.GetSpec()
	spec.Bundle, t.info.FilesSince = source[len(source)-1].Info.GetSpec().GetBundle(), filesSince(source)
	return nil
}

// mergesBehind lists the caller's waiting merges of a task that lack only the files which a retry laid over a bundle.
func (svc *Service) mergesBehind(ctx context.Context, r pebble.Reader, task, retry uint64, laidOver string) (merges []uint64, _ error) {
	source, err := queue.ReadChain(r, task)
	if err != nil {
		return nil, err
	}
	at := lastSent(source)
	if source[at].ID != retry || bundleOf(source[at-1]) != laidOver {
		return nil, nil
	}
	for _, id := range svc.Queue.Waiters(task) {
		v, err := queue.Read(r, id)
		if record.IsRefusal(err) || err == nil && (v.Info.GetMerges() == "" || !frontend.MayControl(auth.Caller(ctx), v.Info.GetUser())) {
			continue
		} else if err != nil {
			return nil, err
		}
		merge, err := queue.ReadChain(r, cmp.Or(v.Info.GetRetryOf(), id))
		if err != nil {
			return nil, err
		}
		if since := filesSince(merge); !borrows(merge) && since > filesSince(source[:at]) && since < retry && !slices.Contains(merges, merge[0].ID) {
			merges = append(merges, merge[0].ID)
		}
	}
	return merges, nil
}
