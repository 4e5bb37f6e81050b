package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/dial"
)

// A delivery counts only where it was done. The log has that place, and leftBehind compares it with the layout. So from the moment that a move
// is logged, such a delivery is not done for anybody: not for its status, for `tess rm` or for its task's expiry.
//
// The leader then opens it again, which reads back what the new place has and copies the rest. Nothing depends on how soon it does so,
// or on any leader having seen the move happen: each new one compares all deliveries with the layout.

// moves is what a leader knows of the destinations that have moved.
type moves struct {
	followed atomic.Pointer[api.Directory] // with which every delivery has been compared
	mended   atomic.Bool                   // whether the log could then take all of a delivery's place
	strays   atomic.Bool                   // whether one has been opened since to a name that the layout lacks
	unread   sync.Map                      // by target: the deliveries of only copies that have begun again
}

func (svc *Service) hasFollowed(d *api.Directory) bool {
	now := places(d)
	justMended := now != "" && !svc.moves.mended.Load() && svc.Known(queue.Mended)
	return places(svc.moves.followed.Load()) == now && !justMended && !svc.moves.strays.Load()
}

// hosts names the stores on whose machines a destination is a folder.
func hosts(d *api.Directory, to *api.Destination) (names []string) {
	if path.IsAbs(to.GetUrl()) {
		for _, n := range reaching(to, d.Servers(api.Role_ROLE_STORE, "")) {
			names = append(names, n.GetName())
		}
	}
	return names
}

// places changes whenever leftBehind may come to say otherwise of a delivery.
func places(d *api.Directory) (all string) {
	for _, to := range d.GetLayout().GetDestinations() {
		all += fmt.Sprintf("%q %q %q %q\n", to.GetName(), to.GetUrl(), to.GetStores(), hosts(d, to))
	}
	return all
}

// hadNothing reports whether a delivery has ended with no job committed. It has no folder anywhere, and another task may have that name.
func hadNothing(d *queue.Delivery) bool {
	return d.GetNumber() != 0 && d.GetClosed() && !d.GetClaimed() && d.GetStopped() == ""
}

// leftBehind reports whether a delivery was done where its destination no longer is, or is open under that one's former name.
func (svc *Service) leftBehind(d *queue.Delivery) bool {
	renamed := !d.GetClosed() && cmp.Or(svc.heirOf(d).GetName(), d.GetDestination()) != d.GetDestination()
	return renamed || leftBehind(svc.Front.Directory(), d)
}

func leftBehind(directory *api.Directory, d *queue.Delivery) bool {
	to := directory.Destination(d.GetDestination())
	unmarked := d.GetNumber() != 0 && !d.GetClaimed() // so it has been done on no store's machine
	switch {
	case hadNothing(d) || d.GetUrl() == "" && !d.GetClaimed():
		return false
	case to == nil:
		return true
	case d.GetUrl() != "" && !isAt(directory, to, d.GetUrl(), d.GetStores()):
		return true
	case d.GetUrl() != "" && len(d.GetStores()) > 0 || unmarked:
		return false
	}
	// Release 0.9 did not note the stores, nor 0.7 the url, so it may have been done at any place that the destination has had.
	return slices.ContainsFunc(directory.GetFormerDestinations(), func(was *api.Destination) bool {
		couldBe := was.GetName() == to.GetName() && was.GetUrl() == cmp.Or(d.GetUrl(), was.GetUrl())
		narrowed := path.IsAbs(to.GetUrl()) && len(was.GetStores()) == 0 && len(to.GetStores()) > 0 // from all the stores that there were then
		return couldBe && (narrowed || !isAt(directory, to, was.GetUrl(), was.GetStores()))
	})
}

// isAt reports whether a destination is at a url. For a folder, one of some stores must still use it, since on other machines that path may be another disk.
func isAt(directory *api.Directory, to *api.Destination, url string, stores []string) bool {
	now := hosts(directory, to)
	sharesHost := len(stores) == 0 || slices.ContainsFunc(stores, func(name string) bool { return slices.Contains(now, name) })
	return to.GetUrl() == url && (sharesHost || !path.IsAbs(url))
}

// heirOf returns a delivery's destination or, if the layout no longer has that name, one that is at the same place, or nil.
func (svc *Service) heirOf(d *queue.Delivery) *api.Destination {
	directory := svc.Front.Directory()
	if to := directory.Destination(d.GetDestination()); to != nil {
		return to
	}
	url, stores := d.GetUrl(), d.GetStores()
	if url == "" { // it was bound for wherever that name last led
		last := formerAt(directory, &api.Destination{Name: d.GetDestination()}, "")
		url, stores = last.GetUrl(), last.GetStores()
	}
	for _, to := range directory.GetLayout().GetDestinations() {
		if isAt(directory, to, url, stores) {
			return to
		}
	}
	return nil
}

// doubtMoved corrects a status for the deliveries that are about to be opened again, or have been since it was read.
func (svc *Service) doubtMoved(r pebble.Reader, s *api.TaskStatus) error {
	all, err := queue.Deliveries(r, cmp.Or(s.GetRetryOf(), s.GetTask()))
	for _, d := range all {
		status := s.Delivery(d.To())
		if reopened := status.GetState() == api.DeliveryDone && !d.GetClosed(); status != nil && (reopened || svc.leftBehind(d)) {
			status.State, status.Delivered, status.Bytes, status.Removed, status.Reason = api.DeliveryCopying, 0, 0, 0, ""
			if d.GetClosed() && svc.heirOf(d) == nil {
				status.State, status.Reason = api.DeliveryStopped, fmt.Sprintf("grid.yaml no longer has the destination %s, so deliver the task elsewhere if you need to", d.GetDestination())
			}
		}
	}
	return err
}

// followMoves runs for one leadership.
func (svc *Service) followMoves(ctx context.Context) {
	defer svc.moves.followed.Store(nil)
	for failures := 0; ctx.Err() == nil; {
		changed := svc.Front.Node.Changed()
		if now := svc.Front.Directory(); !svc.hasFollowed(now) {
			mended, strays := svc.Known(queue.Mended), svc.moves.strays.Swap(false)
			err := svc.reopenLeftBehind(ctx)
			if svc.Front.Note(ctx, "open the deliveries whose destinations have moved", err); err != nil {
				failures++
				svc.moves.strays.CompareAndSwap(false, strays)
				_ = dial.Pause(ctx, failures, time.Minute) // the loop checks ctx
			} else {
				failures = 0
				svc.moves.followed.Store(now)
				svc.moves.mended.Store(mended)
			}
			continue
		}
		select {
		case <-changed:
		case <-time.After(svc.patience()): // the node may hear of the log's layout late
		case <-ctx.Done():
		}
	}
}

func (svc *Service) reopenLeftBehind(ctx context.Context) error {
	found, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) ([]folder, error) {
		return findFolders(r, func(d *queue.Delivery) bool {
			if d.GetNumber() == 0 { // the log has no place for one that was given up
				d.Url = svc.moves.followed.Load().Destination(d.GetDestination()).GetUrl()
			}
			return d.GetUnread() || svc.leftBehind(d)
		})
	})
	began := svc.Front.Log.Now()
	for i := 0; i < len(found) && err == nil; i++ {
		if f := found[i]; svc.leftBehind(f.Delivery) {
			err = svc.reopen(ctx, f, began, f.GetNumber()) // unless its owner has given it up meanwhile
		} else {
			svc.watch(f)
		}
	}
	return err
}

// reopen begins a delivery again, as part of a reading. It goes on dropping copies only if it has not been given up.
// That to a destination which has been renamed goes on under the new name.
func (svc *Service) reopen(ctx context.Context, f folder, reading time.Time, replaces uint32) error {
	to := svc.heirOf(f.Delivery)
	if to == nil {
		return nil
	}
	d := &queue.Delivery{Task: f.GetTask(), Destination: to.GetName(), Folder: f.GetFolder(), AllowEqualInputs: f.GetAllowEqualInputs()}
	export, renamed := &queue.Export{Delivery: d}, to.GetName() != f.GetDestination()
	if svc.Known(queue.Mended) {
		d.Unread, d.ReadingMs, d.Yields = f.committed > 0, reading.UnixMilli(), f.yields
		if since := standing(f.Delivery); since != math.MaxInt64 {
			d.MarkedMs = since
		}
		if export.Replaces = replaces; renamed {
			export.RenamedFrom = f.GetDestination()
		} else {
			d.FormerUrl = formerURL(svc.Front.Directory(), f.Delivery)
		}
	} else if renamed { // it follows once the upgrade has ended
		return nil
	}
	_, err := svc.Front.Propose(ctx, &queue.Command{Kind: &queue.Command_Export{Export: export}})
	if f.Delivery = d; errors.Is(err, record.ErrNotFound) { // its task has been removed
		return nil
	}
	svc.watch(f)
	return err
}

func (svc *Service) watch(f folder) {
	if f.sole {
		svc.moves.unread.Store(target{f.GetTask(), f.To()}, new(int))
	}
}

// UnreadMoves says, for the grid's check, which destinations have only copies that have yet to be read back.
func (svc *Service) UnreadMoves(ctx context.Context) (problems []string) {
	const mostTries = 8
	for try := 1; !svc.hasFollowed(svc.Front.Directory()); try++ {
		if try > mostTries || dial.Pause(ctx, try, time.Second/2) != nil {
			return []string{"the leader is still looking for deliveries whose destinations have moved"}
		}
	}
	tasks := map[string][]uint64{}
	for key, watch := range svc.moves.unread.Range {
		var all []*queue.Delivery
		if err := svc.Front.Log.View(func(r pebble.Reader) (err error) {
			all, err = queue.Deliveries(r, key.(target).task)
			return err
		}); err != nil {
			return []string{"the leader cannot read the deliveries: " + err.Error()}
		}
		if i := slices.IndexFunc(all, func(d *queue.Delivery) bool { return d.To() == key.(target).to && d.GetUnread() }); i >= 0 {
			tasks[all[i].GetDestination()] = append(tasks[all[i].GetDestination()], all[i].GetTask())
		} else {
			svc.moves.unread.CompareAndDelete(key, watch) // unless it has just begun again
		}
	}
	for _, name := range slices.Sorted(maps.Keys(tasks)) {
		problems = append(problems, fmt.Sprintf("destination %s has the only copies of outputs that have yet to be read back, so keep its old storage: "+
			"see `tess why %d`, one of %d such tasks", name, slices.Min(tasks[name]), len(tasks[name])))
	}
	return problems
}
