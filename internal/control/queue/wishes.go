package queue

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/catalog"
)

// Wishes are what owners have said of how long tasks stay, and of who reads datasets.
// A restore that took them back would delete outputs, or show files to a group that was shut out.
type Wishes struct {
	keepsMs map[uint64]int64           // by task
	shares  map[string]*catalog.Header // by NAME@VERSION
}

func newWishes() Wishes { return Wishes{map[uint64]int64{}, map[string]*catalog.Header{}} }

func wishesIn(r pebble.Reader) (Wishes, error) {
	w := newWishes()
	return w, errors.Join(
		catalog.List(r, func(h *catalog.Header) { w.shares[h.Ref()] = h }),
		List(r, "", 0, func(id uint64, p *Progress) (bool, error) {
			w.keepsMs[id] = p.GetKeepMs()
			return true, nil
		}))
}

// Since returns those that differ from a backup's, for what that has.
func (w Wishes) Since(backup Wishes) Wishes {
	changed := newWishes()
	var forgotten []*catalog.Header
	for ref, h := range w.shares {
		if was := backup.shares[ref]; was == nil {
			forgotten = append(forgotten, h)
		} else if !proto.Equal(h, was) {
			changed.shares[ref] = h
		}
	}
	for task, was := range backup.keepsMs {
		switch keep, remains := w.keepsMs[task]; {
		case !remains || was == 0:
		case keep == 0 || slices.ContainsFunc(forgotten, func(h *catalog.Header) bool { return h.GetSeal().MadeOf(task) }):
			changed.keepsMs[task] = 0
		case keep > was:
			changed.keepsMs[task] = keep
		}
	}
	return changed
}

// Unknown stands for the wishes that followed w, if no log shows them. Any task may have been kept for ever.
func (w Wishes) Unknown() Wishes {
	later := Wishes{map[uint64]int64{}, w.shares}
	for task := range w.keepsMs {
		later.keepsMs[task] = 0
	}
	return later
}
