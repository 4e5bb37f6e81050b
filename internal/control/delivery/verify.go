package delivery

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// Verify implements api.OutputsHandler. A delivery reads back every file that is there and copies what is not, so this only opens
// deliveries again. No earlier reading counts, since the same url may lead to other storage by now, unless that reading is still under way.
func (svc *Service) Verify(ctx context.Context, req *api.VerifyRequest) (*api.VerifyResponse, error) {
	to := svc.Front.Directory().Destination(req.GetDestination())
	if !frontend.IsAdmin(auth.Caller(ctx)) {
		return nil, record.Refuse(record.ErrDenied, "only an admin may verify a whole destination: `tess export` verifies one task")
	} else if to == nil {
		return nil, record.Refuse(record.ErrNotFound, "there is no destination %q: see `tess quota`", req.GetDestination())
	}
	found, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) ([]folder, error) {
		return findFolders(r, func(d *queue.Delivery) bool { return svc.heirOf(d).GetName() == to.GetName() })
	})
	if err != nil {
		return nil, err
	}
	resp, began := &api.VerifyResponse{}, svc.Front.Log.Now()
	if since := underWay(found); since != 0 && !req.GetAgain() {
		resp.ResumedMs, began = since, time.UnixMilli(since)
	}
	for _, f := range found {
		resumes := resp.GetResumedMs() != 0 && f.GetReadingMs() == resp.GetResumedMs() && f.GetStopped() == "" && f.GetRemoved() == 0 && !svc.leftBehind(f.Delivery)
		if resumes && f.GetClosed() {
			resp.Verified++
			continue
		} else if !resumes {
			if err := svc.reopen(ctx, f, began, 0); err != nil {
				return nil, err
			}
		}
		if export := (&api.ExportRequest{Task: f.GetTask(), To: to.GetName() + ":/" + f.GetFolder()}); f.sole {
			resp.Exports = append(resp.Exports, export)
		} else {
			resp.Spare = append(resp.Spare, export)
		}
	}
	slices.Reverse(resp.GetExports())
	slices.Reverse(resp.GetSpare())
	return resp, nil
}

// underWay returns when the latest reading began that has files left to read, or 0.
func underWay(folders []folder) (beganMs int64) {
	for _, f := range folders {
		if f.GetUnread() && !f.GetClosed() {
			beganMs = max(beganMs, f.GetReadingMs())
		}
	}
	return beganMs
}

// A folder is what a task has at a destination.
type folder struct {
	*queue.Delivery
	committed uint32 // jobs of the task
	sole      bool   // the stores no longer have the outputs of some
	yields    bool   // as in owners.go
}

// findFolders returns the wanted deliveries of tasks that have outputs, newest first, but with those that yield after the others.
func findFolders(r pebble.Reader, wanted func(*queue.Delivery) bool) (found []folder, _ error) {
	rivals := newRivals()
	err := queue.List(r, "", 0, func(task uint64, p *queue.Progress) (bool, error) {
		if p.GetDeliveries() == 0 || p.GetRetryOf() != 0 {
			return true, nil
		}
		all, err := queue.Deliveries(r, task)
		if err != nil {
			return false, err
		}
		for _, d := range all {
			rivals.add(d)
		}
		folders, err := foldersOf(r, task, all, wanted)
		for _, f := range folders {
			if found = append(found, f); f.GetNumber() == 0 {
				rivals.add(f.Delivery)
			}
		}
		return true, err
	})
	for i, f := range found {
		found[i].yields = rivals.yields(f.Delivery)
	}
	return slices.Concat(only(found, func(f folder) bool { return !f.yields }), only(found, func(f folder) bool { return f.yields })), err
}

// foldersOf includes a delivery that has been given up, if it had dropped copies by then.
func foldersOf(r pebble.Reader, task uint64, all []*queue.Delivery, wanted func(*queue.Delivery) bool) (found []folder, _ error) {
	chain, err := queue.ReadChain(r, task)
	if err != nil {
		return nil, err
	}
	asked := chain[0].Info.GetDelivery()
	if asked.GetDropCopies() && !slices.ContainsFunc(all, func(d *queue.Delivery) bool { return d.To() == asked.To() }) {
		givenUp := proto.CloneOf(asked)
		givenUp.Task, givenUp.Closed = task, true
		all = append(all, givenUp)
	}
	for _, d := range only(slices.DeleteFunc(all, hadNothing), wanted) {
		f, dropped := folder{Delivery: d}, false
		if asked.GetDropCopies() && asked.To() == d.To() {
			if dropped = d.GetDropCopies() && d.GetClaimed(); !dropped { // one that was refused its folder has dropped nothing
				dropped, err = hasDropped(chain)
			}
		}
		for _, v := range chain {
			f.committed += v.Progress.GetCommitted()
		}
		hasHadIt := d.GetClaimed() || d.GetMarkedMs() != 0
		if f.sole = dropped || hasHadIt && chain[0].Progress.GetRemovals() > 0; dropped || d.GetNumber() != 0 {
			found = append(found, f)
		}
	}
	return found, err
}

func hasDropped(chain queue.Chain) (dropped bool, _ error) {
	err := chain.Each(0, queue.Committed, func(v *queue.View, number uint32) (bool, error) {
		job, err := v.Job(number)
		dropped = err == nil && job.History.GetDropped() && job.Output() != nil
		return !dropped, err
	})
	return dropped, err
}
