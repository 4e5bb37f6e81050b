package node

import (
	"errors"
	"log/slog"
	"os"
	"testing"
)

func TestOnlyCopiesThatMayBeAnotherGridsAreRemoved(t *testing.T) {
	for _, c := range []struct {
		noted        string
		joined, kept bool
	}{{"ours", false, true}, {"", true, true}, {"theirs", false, false}, {"", false, false}} {
		n, copies := &Node{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, []string{"blocks", "absent"}
		var err error
		if c.noted != "" {
			err = n.keepOwnCopies(copies, []byte(c.noted), false)
		}
		err = errors.Join(err, os.MkdirAll(n.Dir+"/blocks/1", 0o700), n.keepOwnCopies(copies, []byte("ours"), c.joined))
		if _, gone := os.Stat(n.Dir + "/blocks/1"); err != nil || (gone == nil) != c.kept {
			t.Errorf("%+v: %v, %v", c, gone, err)
		}
	}
}
