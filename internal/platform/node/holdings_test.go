package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyCopiesThatMayBeAnotherGridsAreRemoved(t *testing.T) {
	for _, c := range []struct {
		noted        string
		joined, kept bool
	}{{"ours", false, true}, {"", true, true}, {"theirs", false, false}, {"", false, false}} {
		n, copies := &Node{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, []string{"spool", "absent"}
		var err error
		if c.noted != "" {
			err = n.keepOwnCopies(n.Dir, copies, []byte(c.noted), false)
		}
		err = errors.Join(err, os.MkdirAll(n.Dir+"/trees/new", 0o700), os.Mkdir(n.Dir+"/spool", 0o700), os.WriteFile(n.Dir+"/spool/1", nil, 0o600),
			n.keepOwnCopies(n.Dir, copies, []byte("ours"), c.joined))
		if _, gone := os.Stat(n.Dir + "/spool/1"); err != nil || (gone == nil) != c.kept {
			t.Errorf("%+v: %v, %v", c, gone, err)
		}
	}
}

func TestANewServerRemovesNothingThatNoServerWrote(t *testing.T) {
	for _, files := range []string{"trees/2024/run1.root", "spool/123", "index", "trees/new/1 trees/run1.root", "secret.v1 checkpoints/model.pt"} {
		n := &Node{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
		for name := range strings.FieldsSeq(files) {
			name = filepath.Join(n.Dir, name)
			if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, nil, 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		if n.keepOwnCopies(n.Dir, []string{"secret.v1", "index", "checkpoints", "trees", "spool"}, []byte("ours"), false) == nil {
			t.Errorf("it starts among %s", files)
		}
		for name := range strings.FieldsSeq(files) {
			if _, err := os.Stat(filepath.Join(n.Dir, name)); err != nil {
				t.Error(err)
			}
		}
	}
}
