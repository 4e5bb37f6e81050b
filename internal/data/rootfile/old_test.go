package rootfile

import (
	"encoding/binary"
	"math"
	"testing"
)

// treeStart returns a TTree of some version, up to its count, with empty base classes.
func treeStart(version uint16, count uint64) []byte {
	const hasLength = 0x40000000
	header := func(data []byte, length uint32, version uint16) []byte {
		return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(data, hasLength|length), version)
	}
	data := header(nil, 2+4*6+8, version)
	for range 4 {
		data = header(data, 2, 1)
	}
	return binary.BigEndian.AppendUint64(data, count)
}

func TestEarlyTreesSuchAsGeant4sAreCounted(t *testing.T) {
	for _, want := range []int64{0, 1, 1000, 5_000_000_000} {
		for version, count := range map[uint16]uint64{5: math.Float64bits(float64(want)), 15: uint64(want), 20: uint64(want)} {
			if got, err := countTTree("TTree", treeStart(version, count)); got != want || err != nil {
				t.Errorf("version %d: got %d, %v, want %d", version, got, err, want)
			}
		}
	}
	if _, err := countTTree("TTree", treeStart(4, 0)); err == nil {
		t.Error("a version whose members are in another order was counted")
	}
}
