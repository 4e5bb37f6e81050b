package queue

import (
	"errors"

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

// Since returns what must change in a backup, for what that has. Readers are as they last were. No task
// expires, since anything that came after the backup may have counted on it.
func (w Wishes) Since(backup Wishes) Wishes {
	changed := newWishes()
	for ref, h := range w.shares {
		if was := backup.shares[ref]; was != nil && !proto.Equal(h, was) {
			changed.shares[ref] = h
		}
	}
	for task, was := range backup.keepsMs {
		if was != 0 {
			changed.keepsMs[task] = 0
		}
	}
	return changed
}
