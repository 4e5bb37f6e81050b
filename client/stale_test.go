package client

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/data/filetree"
)

func TestAResendingLeavesNoCopyStale(t *testing.T) {
	const sent = "cuts=1 ana/up/cuts=1 ana/other=2"
	for _, c := range []struct {
		changed, asSent string // local files
		send            []File
		refused         bool
	}{
		{changed: "ana/up/cuts cuts", send: []File{{Path: "ana/up/cuts"}}, refused: true},
		{changed: "ana/up/cuts", send: []File{{Path: "ana"}}, refused: true},
		{changed: "ana/up/cuts", asSent: "cuts", send: []File{{Path: "ana/up/cuts"}}},
		{changed: "ana/other", asSent: "ana/up/cuts", send: []File{{Path: "ana"}}},
		{changed: "ana/up/cuts cuts", send: []File{{Path: "ana"}, {Path: "cuts"}}},
		{changed: "ana/up/cuts", send: []File{{Path: "ana"}, {Path: "ana/up/cuts", Name: "cuts"}}},
		{changed: "ana/up/cuts", send: []File{{Path: "ana", Name: "ana"}}},
	} {
		t.Chdir(t.TempDir())
		for _, name := range strings.Fields(c.changed + " " + c.asSent) {
			err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, []byte("1"), 0o600))
			if name == c.asSent {
				err = errors.Join(err, os.Chtimes(name, time.Time{}, time.Unix(1, 0)))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		_, err := placer{sentFiles: sentOf(t, sent)}.resending(c.send)
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "--send-as cuts=ana/up/cuts") {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAResentFileTurnsNoLinkIntoAFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.MkdirAll("ana/v2", 0o700), os.WriteFile("ana/v2/a", nil, 0o600), os.Symlink("v2", "ana/current")); err != nil {
		t.Fatal(err)
	}
	sent := sentOf(t, "ana/v2/a ana/v2/b")
	sent.loose, sent.entries["ana/current"] = nil, &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte("v2")}
	for send, want := range map[string]string{"ana/current/a": "--send-as ana/v2/a=ana/current/a", "ana/v2/a": "", "ana": ""} {
		r, err := placer{sentFiles: sent}.resending([]File{{Path: send}})
		if err == nil {
			_, err = r.gather("")
		}
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", send, err, want)
		}
	}
}
