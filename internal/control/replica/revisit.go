package replica

import (
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/replica/disk"
)

// ErrChanged is why the reader of a Revisit refuses.
var ErrChanged = errors.New("the last leader may not have confirmed the latest change to this, and only a second store can settle that: start one")

// Revisit is a Replay that shows look what holds after every entry from first to last, for one who cannot tell at which of them to stop.
// The reader refuses whatever an entry past first has written, since even a record that ends as it began may have differed in between.
func Revisit(cfg Config, state io.Reader, entries iter.Seq2[[]*Entry, error], first, last uint64, look func(pebble.Reader)) error {
	cfg.Before = last + 1
	return offline(cfg, func(d *disk.Disk) error {
		var s settled
		written := map[string]bool{}
		begin := func() {
			if s.Reader == nil {
				s.Reader = d.Snapshot()
			}
		}
		defer func() {
			if s.Reader != nil {
				s.Close()
			}
		}()
		_, err := replay(d, cfg, state, singlyAfter(first, entries, func() {
			begin()
			d.Watch(func(key, end []byte) {
				if end == nil {
					written[string(key)] = true
				} else {
					s.spans = append(s.spans, [2]string{string(key), string(end)})
				}
			})
		}))
		if err == nil {
			begin()
			s.keys = slices.Sorted(maps.Keys(written))
			look(s)
		}
		return err
	})
}

// singlyAfter gives each entry past an index a run of its own, since a machine need not write what one run does and undoes. It calls next before each of those.
func singlyAfter(index uint64, entries iter.Seq2[[]*Entry, error], next func()) iter.Seq2[[]*Entry, error] {
	return func(yield func([]*Entry, error) bool) {
		for run, err := range entries {
			n := 0
			for n < len(run) && run[n].GetIndex() <= index {
				n++
			}
			if !yield(run[:n:n], err) {
				return
			}
			for _, e := range run[n:] {
				if next(); !yield([]*Entry{e}, nil) {
					return
				}
			}
		}
	}
}

// settled is a reader that fails wherever a later entry has written.
type settled struct {
	pebble.Reader
	keys  []string    // in order
	spans [][2]string // that were deleted
}

func (s settled) Get(key []byte) ([]byte, io.Closer, error) {
	if s.touches(string(key), string(key)+"\x00") {
		return nil, nil, ErrChanged
	}
	return s.Reader.Get(key)
}

func (s settled) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	return s.NewIterWithContext(context.Background(), o)
}

func (s settled) NewIterWithContext(ctx context.Context, o *pebble.IterOptions) (*pebble.Iterator, error) {
	if s.touches(string(o.GetLowerBound()), string(o.GetUpperBound())) {
		return nil, ErrChanged
	}
	return s.Reader.NewIterWithContext(ctx, o)
}

// touches takes an empty end for none.
func (s settled) touches(start, end string) bool {
	below := func(key string) bool { return end == "" || key < end }
	i, _ := slices.BinarySearch(s.keys, start)
	return i < len(s.keys) && below(s.keys[i]) || slices.ContainsFunc(s.spans, func(span [2]string) bool { return below(span[0]) && start < span[1] })
}
