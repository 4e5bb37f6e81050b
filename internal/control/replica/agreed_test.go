package replica

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestAStillOfWhatIsUnchangedRefusesTheRest(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	old := g.append(2)
	earlier, err := g.leader().Still()
	check(t, err)
	defer earlier.Release()
	last := g.append(1)
	both, err := earlier.Unchanged()
	check(t, err)
	defer both.Release()
	key := func(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte("j"), n) }
	check(t, both.View(func(r pebble.Reader) error {
		for n, want := range map[uint64]error{old: nil, last: ErrChanged, last + 1: pebble.ErrNotFound} {
			if _, value, err := r.Get(key(n)); !errors.Is(err, want) || err == nil && value.Close() != nil {
				t.Errorf("record %d of %d gives %v", n, last, err)
			}
		}
		for n, want := range map[uint64]error{old: nil, last: ErrChanged} {
			if it, err := r.NewIter(&pebble.IterOptions{LowerBound: key(0), UpperBound: key(n + 1)}); !errors.Is(err, want) || err == nil && it.Close() != nil {
				t.Errorf("the records up to %d of %d give %v", n, last, err)
			}
		}
		return nil
	}))
}
