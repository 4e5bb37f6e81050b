package node

import (
	"errors"
	"log/slog"
	"os"
	"testing"
)

// A running cache writes while its disk is being emptied, so a segment may be all that is left.
func TestADiskThatWasEmptiedUnderItsCacheIsStillItsOwn(t *testing.T) {
	for name, want := range map[string]error{"8f-100-3f3220bf76f4c3a3": nil, "2026-01-08": ErrForeign} {
		dir, n := t.TempDir(), &Node{}
		n.Log = slog.New(slog.DiscardHandler)
		if err := errors.Join(os.Mkdir(dir+"/segments", 0o700), os.WriteFile(dir+"/segments/"+name, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		if err := n.keepOwnCopies(dir, []string{"segments"}, []byte("ca"), false); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", name, err, want)
		}
	}
}
