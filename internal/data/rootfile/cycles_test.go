package rootfile

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"
)

func TestCyclesAreCountedAsReadersOpenThem(t *testing.T) {
	var c Reader
	// The file's list of keys has Events;2, of 100 entries, and then Events;1, of 10.
	renumbered := func(first, second int16) []byte {
		data := read(t, "testdata/none.root")
		const cycleToClass = 2 + 4 + 4 // the cycle and two small offsets
		name := []byte("\x05TTree\x06Events")
		at := len(data)
		for _, cycle := range []int16{second, first} {
			at = bytes.LastIndex(data[:at], name)
			binary.BigEndian.PutUint16(data[at-cycleToClass:], uint16(cycle))
		}
		return data
	}
	for _, tree := range []string{"Events", "Events;2"} {
		if got, err := countIn(t, &c, renumbered(-2, 1), tree); got != 100 || err != nil {
			t.Errorf("with the newest cycle kept, %s has %d entries: %v", tree, got, err)
		}
	}
	if got, err := countIn(t, &c, renumbered(1, 2), "Events"); err == nil || !strings.Contains(err.Error(), "Events;2") {
		t.Errorf("with the older cycle listed first it has %d entries: %v", got, err)
	}
}
