package matchmaker

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
)

func TestTheToldStateIsBuiltOnlyWhileThereIsRoom(t *testing.T) {
	const wanted, plenty = 1 << 20, 1 << 40
	own := t.TempDir()
	var state bytes.Buffer
	_, _, err := Init(own, "m", "127.0.0.1:1", new(api.Layout))
	if _, failure := Salvage(own, &state); err != nil || failure != nil {
		t.Fatal(err, failure)
	}
	for _, c := range []struct{ atFirst, later int64 }{{plenty, plenty}, {wanted + 1, plenty}, {plenty, wanted - 1}} {
		free, built := c.atFirst, false
		b := &rebuilder{
			dir: t.TempDir(), own: own, lend: func(pebble.Reader, uint64, func(*replica.Still)) { built = true },
			disk: func() (int64, int64, error) { defer func() { free = c.later }(); return free, wanted, nil },
		}
		err := b.rebuild(bytes.NewReader(state.Bytes()), func(func([]*replica.Entry, error) bool) {}, 1, 1, nil)
		left, _ := os.ReadDir(b.dir)
		if built != (c.atFirst == c.later) || errors.Is(err, errNoRoom) == built || len(left) > 0 {
			t.Errorf("with %+v it was built: %t, and left %v: %v", c, built, left, err)
		}
	}
}
