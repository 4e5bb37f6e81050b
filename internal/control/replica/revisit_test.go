package replica

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// letters is a machine whose commands are "a=x" to set a record, "a" to delete one, and "a-c" to delete a span.
type letters struct{}

func (letters) Restore(pebble.Reader) error { return nil }

func (letters) Apply(b *pebble.Batch, _ time.Time, cmd []byte) (any, error) {
	if key, value, ok := strings.Cut(string(cmd), "="); ok {
		return nil, b.Set([]byte("j"+key), []byte(value), nil)
	} else if start, end, ok := strings.Cut(string(cmd), "-"); ok {
		return nil, b.DeleteRange([]byte("j"+start), []byte("j"+end), nil)
	}
	return nil, b.Delete([]byte("j"+string(cmd)), nil)
}

func TestARevisitRefusesWhatWasWrittenMeanwhileEvenIfThatWasUndone(t *testing.T) {
	t.Parallel()
	machines := map[byte]Machine{'j': letters{}}
	m := newGroup(t, 1, func(cfg *Config) { cfg.Machines = machines }).leader()
	do := func(cmds string) uint64 {
		for cmd := range strings.FieldsSeq(cmds) {
			_, err := m.Propose(t.Context(), 'j', []byte(cmd))
			check(t, err)
		}
		return m.Mark().Index
	}
	do("a=1")
	var state bytes.Buffer
	at := m.Mark()
	check(t, m.Export(&state))
	first := do("b=1 d=1 e=1 h=1 k=1")
	last := do("d=2 e=2 e=1 f=1 f h-j")
	do("a=2")
	entries := func(yield func([]*Entry, error) bool) { yield(m.After(at.Term, at.Index, math.MaxUint64)) }
	for last, changed := range map[uint64]string{first: "", last: "defhi"} {
		check(t, Revisit(Config{Dir: t.TempDir(), Machines: machines}, bytes.NewReader(state.Bytes()), entries, first, last, func(r pebble.Reader) {
			for _, key := range []byte("abcdefghijk") {
				value, closer, err := r.Get([]byte{'j', key})
				refused, present := strings.Contains(changed, string(key)), strings.Contains("abdehk", string(key))
				if errors.Is(err, ErrChanged) != refused || !refused && (string(value) == "1") != present || err == nil && closer.Close() != nil {
					t.Errorf("up to entry %d, %c is %q: %v", last, key, value, err)
				}
			}
			for span, refused := range map[[2]string]bool{{"ja", "jd"}: false, {"ja", "je"}: true, {"ji", "jk"}: true, {"jj", "k"}: false} {
				it, err := r.NewIter(&pebble.IterOptions{LowerBound: []byte(span[0]), UpperBound: []byte(span[1])})
				if errors.Is(err, ErrChanged) != (refused && changed != "") || err == nil && it.Close() != nil {
					t.Errorf("up to entry %d, the records %s give %v", last, span, err)
				}
			}
		}))
	}
}
