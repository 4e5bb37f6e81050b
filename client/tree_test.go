package client

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/internal/syntax/condor"
)

func TestALinkWithinASentFolderStaysALink(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	writeLocal(t, "gen/seed gen/sub/x gen/run/y outside/z outside/p/w", "")
	links := []struct{ at, target, sent, want string }{
		{"gen/run/seed", "../seed", "gen/run/seed", "../seed"},
		{"gen/run/bin", "../sub", "gen/run/bin", "../sub"},
		{"gen/run/whole", filepath.Join(dir, "gen/sub/x"), "gen/run/whole", "../sub/x"},
		{"gen/run/round", "../../gen/seed", "gen/run/round", "../seed"},
		{"gen/run/z", "../../outside/z", "gen/run/z", ""},
		{"gen/ext", "../outside", "gen/ext", ""},
		{"outside/back", "../gen/run", "gen/ext/back", "../run"},
		{"outside/p/z", "../z", "gen/ext/p/z", "../z"},
	}
	for _, l := range links {
		if err := os.Symlink(l.target, l.at); err != nil {
			t.Fatal(err)
		}
	}
	for _, inner := range []string{"gen", "gen/run", "gen/run/bin/x"} { // which a command spells out
		sent, err := gather([]File{{Path: inner, Name: inner}, {Path: "gen"}}, "")
		if err == nil {
			_, err = sent.bundle.sources()
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, l := range links {
			if e := sent.bundle.entries[l.sent]; e.Entry == nil || string(e.GetTarget()) != l.want {
				t.Errorf("beside %s, %+v: got %v", inner, l, e.Entry)
			}
		}
	}
}

func TestAnInputOfASubmitFileIsWholeWithoutTheFolderAboveIt(t *testing.T) {
	t.Chdir(t.TempDir())
	writeLocal(t, "ana/pt ana/sr/eta", "")
	if err := os.Symlink("../pt", "ana/sr/pt"); err != nil {
		t.Fatal(err)
	}
	sent, err := gather([]File{{Path: "ana/sr", Name: condor.HereDir + "ana/sr"}, {Path: "ana", Name: condor.HereDir + "ana"}}, "")
	if err != nil || !sent.bundle.entries[condor.HereDir+"ana/sr/pt"].IsFile() {
		t.Errorf("got %v, %v", sent, err)
	}
}
