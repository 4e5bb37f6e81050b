package workdir

import (
	"cmp"
	"errors"
	"io"
	"os"
	"testing"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// boxWithTable returns a sandbox that has been sent one file.
func boxWithTable(t *testing.T) (*Box, *local.Item) {
	host, err := sandbox.New(sandbox.Config{Dir: t.TempDir()})
	must(t, err)
	t.Cleanup(host.Close)
	box, err := NewBoxes(host, t.TempDir(), 1<<20).Acquire(sandbox.Tenant{User: "ada"})
	must(t, err)
	t.Cleanup(box.Discard)
	draft, err := filetree.Scan(t.Context(), []filetree.Source{{Entry: &filetree.Entry{Name: []byte("table"), ModifiedNs: 1e18}, Data: []byte("right")}})
	must(t, err)
	must(t, draft.Store(t.Context(), nil))
	text, _, err := draft.Encode()
	must(t, err)
	index, err := filetree.Decode(text, 0, filetree.Limits{Bytes: 100, Files: 1})
	must(t, err)
	sent := &local.Item{}
	sent.Tree, err = filetree.Unpack(t.Context(), index, nil, t.TempDir()+"/tree", nil)
	must(t, err)
	must(t, box.PutSent(sent))
	return box, sent
}

// rot changes that file's bytes as a device would, so that no date tells.
func rot(t *testing.T, box *Box) {
	name, f := box.Work()+"/table", box.Sent["table"]
	must(t, cmp.Or(os.WriteFile(name, []byte("wrong"), 0), os.Chtimes(name, f.ModTime(), f.ModTime())))
	var err error
	f.FileInfo, err = os.Lstat(name)
	must(t, err)
	box.Sent["table"] = f
}

func TestACopyThatHasRottedIsMadeAgain(t *testing.T) {
	box, sent := boxWithTable(t)
	rot(t, box)
	must(t, box.PutSent(sent))
	if got, err := os.ReadFile(box.Work() + "/table"); string(got) != "right" {
		t.Errorf("the next program gets %q, %v", got, err)
	}
}

func TestACopyThatRotsUnderAProgramSpoilsItsRun(t *testing.T) {
	box, _ := boxWithTable(t)
	if !box.DatesEveryWrite() {
		t.Skip("this file system has no device")
	}
	must(t, box.CheckCopies())
	rot(t, box)
	if err := box.CheckCopies(); !errors.Is(err, local.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAProgramThatSetsDatesExcusesACopyThatHasChanged(t *testing.T) {
	box, sent := boxWithTable(t)
	if !box.DatesEveryWrite() || !box.Traces() {
		t.Skip("needs a device and tracing")
	}
	run := func(script string, rewrites ...string) error {
		box.NewProgram()
		result, err := box.Run(t.Context(), sandbox.Command{Args: []string{"sh", "-ec", script}, Env: []string{"PATH=/usr/bin:/bin"}, Stdout: io.Discard, Stderr: io.Discard})
		if err != nil || result.ExitCode != 0 {
			t.Fatal(result, err)
		}
		return box.CheckCopies(rewrites...)
	}
	must(t, run(`touch -r table date; printf other >table; touch -r date table`, "table"))
	must(t, box.PutSent(sent))
	rot(t, box)
	if err := run(`was=$(stat -c %z table); while [ "$(stat -c %z table)" = "$was" ]; do chmod +x table; done`); !errors.Is(err, local.ErrDamaged) {
		t.Errorf("after chmod: %v", err)
	}
	if err := run(`touch -r table other`, "other"); !errors.As(err, new(RewrittenError)) {
		t.Errorf("after a date was set on another file: %v", err)
	}
}
