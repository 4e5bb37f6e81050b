package delivery

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// Users clear folders and deliver other tasks to them, and tess does not watch that. So the log may have several deliveries to one folder,
// and a reading opens them all again. The invariant is that a reading never changes whose folder it is. The first of these that knows decides:
//
//  1. the folder's mark at the destination's present url;
//  2. its mark at the url that the delivery has been moved from;
//  3. the log, which has when each delivery's mark was last seen. All yield but the one with the latest.
//
// The order in which deliveries are opened plays no part.

// standing says how recently the log knows a folder to have been a delivery's, or is 0 if it never was.
// One that a user has begun, and that has yet to try, is their latest word.
func standing(d *queue.Delivery) int64 {
	switch {
	case d.GetMarkedMs() != 0:
		return d.GetMarkedMs()
	case d.GetClaimed() || d.GetNumber() == 0: // release 0.9 noted no time, and the log has none for one that was given up
		return 1
	case !d.GetClosed() && !d.GetYields():
		return math.MaxInt64
	}
	return 0
}

// rivals has the standings of deliveries, by NAME:/PATH.
type rivals struct{ at, within map[string][]int64 }

func newRivals() rivals { return rivals{map[string][]int64{}, map[string][]int64{}} }

// above lists the folders that a delivery's lies within.
func above(d *queue.Delivery) (folders []string) {
	for folder := path.Dir(d.GetFolder()); folder != "."; folder = path.Dir(folder) {
		folders = append(folders, d.GetDestination()+":/"+folder)
	}
	return folders
}

func (r rivals) add(d *queue.Delivery) {
	r.at[d.To()] = append(r.at[d.To()], standing(d))
	for _, folder := range above(d) {
		r.within[folder] = append(r.within[folder], standing(d))
	}
}

// yields reports whether the log fails to show that a delivery, which has been added, was the last to have its folder, or any within or around it.
func (r rivals) yields(d *queue.Delivery) bool {
	all, own := slices.Concat(r.at[d.To()], r.within[d.To()]), standing(d)
	for _, folder := range above(d) {
		all = append(all, r.at[folder]...)
	}
	asRecent := len(only(all, func(other int64) bool { return other >= own }))
	return own == 0 || own != math.MaxInt64 && asRecent > 1
}

// formerURL is where a delivery's mark was last, unless that is where the destination is now.
func formerURL(directory *api.Directory, d *queue.Delivery) string {
	to := directory.Destination(d.GetDestination())
	switch {
	case d.GetUrl() != "" && d.GetUrl() != to.GetUrl():
		return d.GetUrl()
	case d.GetUrl() == "" && standing(d) == 1 && d.GetReadingMs() == 0: // the log has no place for it
		return formerAt(directory, to, "").GetUrl()
	case d.GetClaimed():
		return ""
	}
	return d.GetFormerUrl()
}

// formerAt returns a destination as it was at another url than its present one, or nil. No url means the latest.
func formerAt(directory *api.Directory, to *api.Destination, url string) *api.Destination {
	for _, was := range directory.GetFormerDestinations() {
		if was.GetName() == to.GetName() && was.GetUrl() != to.GetUrl() && was.GetUrl() == cmp.Or(url, was.GetUrl()) {
			return was
		}
	}
	return nil
}

// checkOwner says why a delivery that a reading has opened may not mark its folder.
func (f *flow) checkOwner(order *api.DeliveryOrder) error {
	var former *api.Destination
	if f.GetFormerUrl() != "" {
		former = formerAt(f.p.Front.Directory(), order.GetDestination(), f.GetFormerUrl())
	}
	if f.GetClaimed() || former == nil && !f.GetYields() {
		return nil
	}
	if own, err := f.findMark(order, order.GetDestination()); own || err != nil {
		return err
	}
	if former != nil { // it may have been retired, so its silence leaves the answer to the log
		if own, err := f.findMark(order, former); own {
			return nil
		} else if isLasting(err) {
			return lasting(fmt.Sprintf("before its move from %s, %v", former.GetUrl(), err))
		}
	}
	if f.GetYields() {
		return lasting("the folder lacks this task's mark, and may be another's by now")
	}
	return nil
}

// findMark reports whether the folder has the task's mark at one of a destination's addresses. Another's is a lasting error.
func (f *flow) findMark(order *api.DeliveryOrder, at *api.Destination) (own bool, _ error) {
	look := proto.CloneOf(order)
	look.Destination = at
	_, err := f.p.inTurn(f.ctx, at, nil, func(store string) error {
		result, err := f.p.ask(f.ctx, store, look, nil)
		if own = err == nil; result.GetHitch().GetUnclaimed() {
			return nil
		}
		return err
	})
	return own, err
}
