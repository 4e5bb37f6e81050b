package client

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/syntax/condor"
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
		writeLocal(t, c.changed, c.asSent)
		_, err := placer{sentFiles: sentOf(t, sent)}.resending(c.send)
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "--send-as cuts=ana/up/cuts") {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAResendingFindsCopiesUnderAnyName(t *testing.T) {
	for _, c := range []struct {
		sent, command   string
		changed, asSent string // local files
		in, send        string
		want            string // the names, or a part of the refusal
	}{
		{sent: "common/cuts=1 sr/mine=1", changed: "common/cuts sr/mine", send: "common/cuts", want: "--send-as sr/mine=common/cuts"},
		{sent: "common/cuts=1 sr/mine=1", changed: "common/cuts", asSent: "sr/mine", send: "common/cuts", want: "common/cuts"},
		{sent: "fit=1 bin/fit=1", command: "sh bin/fit", changed: "fixes/fit", asSent: "bin/fit", send: "fixes/fit", want: "--send-as bin/fit=fixes/fit"},
		{sent: "fit=1 bin/fit=1", command: "sh bin/fit", changed: "bin/fit", send: "bin/fit", want: "bin/fit fit"},
		{sent: "fit=1 bin/fit=1", command: "sh fit", changed: "fixes/fit", asSent: "bin/fit", send: "fixes/fit", want: "fit"},
		{sent: "fit=1", changed: "ana/fit", send: ".", want: "--send-as fit=ana/fit"},
		{sent: "fit=1", changed: "ana/fit fit", send: ".", want: "."},
		{sent: "fit=1 ana/cards/x", changed: "ana/fit ana/cards/x", send: "ana", want: "--send-as fit=ana/fit"},
		{sent: "fit=1 ana/cards/x", changed: "ana/cards/x", asSent: "ana/fit", send: "ana", want: "ana"},
		{sent: "ana/fit", changed: "ana/fit", in: "ana", send: ".", want: "ana"},
		{sent: "run lib/fit", changed: "run lib/fit", in: "lib", send: ".", want: "lib"},
		{sent: "run ana/init", changed: "ana/run ana/ana/init", in: "ana", send: ".", want: "."},
		{sent: "run ana/init", changed: "ana/run ana/ana/init", send: "ana", want: "--send-as ana=ana, or --send-as .=ana"},
		{sent: "gone cuts ana/cuts", changed: "ana/cuts ana/ana/cuts", send: "ana", want: "--send-as ana=ana, or --send-as .=ana"},
		{sent: "cuts ana/cuts", changed: "ana/cuts ana/ana/cuts", send: "ana", want: "--send-as ana=ana, or --send-as .=ana"},
		{sent: "run ana/init", changed: "ana/run ana/ana/init", in: "ana", send: "ana", want: "ana"},
		{sent: "ana/run ana/ana/init", changed: "ana/run ana/ana/init", send: "ana", want: "ana"},
		{sent: "ana/run ana/ana/init", changed: "ana/run ana/ana/init", in: "ana", send: ".", want: "--send-as ana=., or --send-as .=."},
	} {
		t.Chdir(t.TempDir())
		writeLocal(t, c.changed, c.asSent)
		t.Chdir("./" + c.in)
		var names []string
		r, err := placer{sentFiles: sentOf(t, c.sent), command: []string{c.command}}.resending([]File{{Path: c.send}})
		for i := 0; err == nil && i < len(r.files); i++ {
			names = append(names, r.files[i].Name)
		}
		if err == nil && strings.Join(names, " ") != c.want || err != nil && (!strings.HasPrefix(c.want, "--") || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%+v: got %q, %v", c, names, err)
		}
	}
}

func TestAResentLinkLeavesNoTargetStale(t *testing.T) {
	t.Chdir(t.TempDir())
	writeLocal(t, "common/cuts", "")
	sent := sentOf(t, "common/cuts=1 sr/other")
	sent.entries["sr/cuts"] = &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte("../common/cuts")}
	if err := errors.Join(os.Mkdir("sr", 0o700), os.Symlink("../common/cuts", "sr/cuts")); err != nil {
		t.Fatal(err)
	}
	if _, err := (placer{sentFiles: sent}).resending([]File{{Path: "sr"}}); err == nil || !strings.Contains(err.Error(), "--send-as common/cuts=sr/cuts") {
		t.Errorf("got %v", err)
	}
	if _, err := (placer{sentFiles: sent}).resending([]File{{Path: "common/cuts"}}); err != nil {
		t.Error(err)
	}
}

// writeLocal makes files, of which one may have the size and date that sentOf gives those with the mark 1.
func writeLocal(t *testing.T, changed, asSent string) {
	t.Helper()
	for _, name := range strings.Fields(changed + " " + asSent) {
		err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, []byte("1"), 0o600))
		if name == asSent {
			err = errors.Join(err, os.Chtimes(name, time.Time{}, time.Unix(1, 0)))
		}
		if err != nil {
			t.Fatal(err)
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

func TestAResendingKeepsLinksAndCopiesAsTheJobsHadThem(t *testing.T) {
	const here = condor.HereDir
	for _, c := range []struct {
		area, sent, wasLink string
		send, want          string // the target of gen/p/seed
	}{
		{sent: "gen/seed=1 gen/p/run", wasLink: "../seed", send: "gen/p", want: "../seed"},
		{sent: "gen/seed=1 gen/q/run", send: "gen/p", want: "../seed"},
		{sent: "gen/p/seed=1 gen/p/run", send: "gen/p"},
		{sent: "gen/q/run", send: "gen/p"},
		{area: here, sent: here + "gen/p/seed=1", send: "."},
		{area: here, sent: here + "gen/seed=1 " + here + "gen/p/run", send: "."},
	} {
		t.Chdir(t.TempDir())
		writeLocal(t, "gen/p/run", "gen/seed")
		if err := os.Symlink("../seed", "gen/p/seed"); err != nil {
			t.Fatal(err)
		}
		sent := sentOf(t, c.sent)
		if c.wasLink != "" {
			sent.entries[c.area+"gen/p/seed"] = &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte(c.wasLink)}
		}
		r, err := placer{sentFiles: sent, condor: c.area != ""}.resending([]File{{Path: c.send}})
		if err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
		got, err := r.gather("")
		if err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
		if e := got.bundle.entries[c.area+"gen/p/seed"]; e.Entry == nil || string(e.GetTarget()) != c.want {
			t.Errorf("%+v: got %v", c, e.Entry)
		}
	}
}

func TestAResendingForASubmitFileLeavesNoInputStaleOrMissing(t *testing.T) {
	const here = condor.HereDir
	for _, c := range []struct{ changed, asSent, in, send, want string }{
		{changed: "lib/cuts sr/cuts", send: "lib/cuts", want: "--send-as " + here + "sr/cuts=lib/cuts"},
		{changed: "lib/cuts", asSent: "sr/cuts", send: "lib/cuts", want: here + "lib/cuts"},
		{changed: "lib/cuts", asSent: "sr/cuts", in: "lib", send: ".", want: here + "lib"},
		{changed: "lib/cuts sr/cuts", send: ".", want: path.Clean(here)},
		{changed: "other/x", in: "other", send: ".", want: "lacks some of the task's inputs"},
	} {
		t.Chdir(t.TempDir())
		writeLocal(t, c.changed, c.asSent)
		t.Chdir("./" + c.in)
		r, err := placer{sentFiles: sentOf(t, here+"lib/cuts=1 "+here+"sr/cuts=1"), condor: true}.resending([]File{{Path: c.send}})
		if err == nil && r.files[0].Name != c.want || err != nil && (strings.HasPrefix(c.want, ".") || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%+v: got %v, %v", c, r, err)
		}
	}
}

func TestAWaitingMergeKeepsTheLinksAtTheTopOfAResentFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	writeLocal(t, "run", "")
	if err := errors.Join(os.Symlink("/cvmfs/none.example", "calib"), os.Symlink("run", "moved"), os.Symlink("run", "new")); err != nil {
		t.Fatal(err)
	}
	r := &resending{sentFiles: sentOf(t, "run"), files: []File{{Path: ".", Name: "."}}}
	merge := sentOf(t, "run moved") // an earlier retry has left it a copy
	merge.entries["calib"] = &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte("/cvmfs/none.example")}
	merge.entries["new"] = &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte("old")}
	r.entries["calib"], r.entries["moved"] = merge.entries["calib"], &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte("run")}
	if files, err := r.spread(merge); err != nil || len(files) != 3 || files[0].Name != "moved" || files[1].Name != "new" || files[2].Name != "run" {
		t.Errorf("got %v, %v", files, err)
	}
}

func TestAResentLinkLeavesNoFolderStale(t *testing.T) {
	for _, c := range []struct {
		sent, changed, asSent, send string
		refused                     bool
	}{
		{sent: "ana/cfg/cuts=1", asSent: "ana/cfg/cuts", send: "ana/sr"},
		{sent: "ana/cfg/cuts=1", changed: "ana/cfg/__pycache__/x", asSent: "ana/cfg/cuts", send: "ana/sr"},
		{sent: "ana/cfg/cuts=1", changed: "ana/cfg/cuts", send: "ana/sr", refused: true},
		{sent: "ana/cfg/cuts=1", changed: "ana/cfg/cuts", send: "ana/sr ana/sr/cfg/cuts", refused: true},
		{sent: "ana/cfg/cuts=1", changed: "ana/cfg/new", asSent: "ana/cfg/cuts", send: "ana/sr", refused: true},
		{sent: "ana/cfg/cuts=1 ana/cfg/gone", asSent: "ana/cfg/cuts", send: "ana/sr", refused: true},
		{sent: "ana/cfg/cuts=1", changed: "ana/cfg/cuts", send: "ana/sr ana/cfg/cuts"},
		{sent: "ana/cfg/cuts=1", changed: "ana/cfg/cuts ana/cfg/new", send: "ana/sr ana/cfg"},
	} {
		t.Chdir(t.TempDir())
		writeLocal(t, "ana/sr/run "+c.changed, c.asSent)
		if err := os.Symlink("../cfg", "ana/sr/cfg"); err != nil {
			t.Fatal(err)
		}
		r := &resending{sentFiles: sentOf(t, "ana/sr/run "+c.sent)}
		r.entries["ana/sr/cfg"] = &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte("../cfg")}
		for name := range strings.FieldsSeq(c.send) {
			r.files = append(r.files, File{Path: name, Name: name})
		}
		if _, err := r.gather(""); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "--send-as ana/cfg=") {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAResentLinkLeavesNothingStaleBehindAnother(t *testing.T) {
	for changed, refused := range map[string]bool{"ana/other": false, "ana/common/cuts": true} {
		t.Chdir(t.TempDir())
		writeLocal(t, "ana/sr/run ana/v2/x", "ana/common/cuts")
		writeLocal(t, changed, "")
		r := &resending{sentFiles: sentOf(t, "ana/sr/run ana/common/cuts=1 ana/v2/x"), files: []File{{Path: "ana/sr", Name: "ana/sr"}, {Path: "ana/v2/x", Name: "ana/v2/x"}}}
		for name, target := range map[string]string{"ana/sr/cfg": "../cfg", "ana/cfg": "v2", "ana/v2/cuts": "../common/cuts"} {
			r.entries[name] = &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte(target)}
			if err := os.Symlink(target, name); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := r.gather(""); (err != nil) != refused {
			t.Errorf("after a change to %s: got %v", changed, err)
		}
	}
}

func TestALinkThatHasChangedBehindAResentOneIsNoticed(t *testing.T) {
	for _, c := range []struct {
		was, is string // the target of ana/cfg/current; with none it is a folder
		refused bool
	}{{"2018", "2018", false}, {"2018", "", true}, {"/cvmfs/a", "/cvmfs/a", false}, {"/cvmfs/a", "/cvmfs/b", true}, {"/cvmfs/a", "", true}, {"2018", "none", true}} {
		t.Chdir(t.TempDir())
		writeLocal(t, "ana/sr/run", "ana/cfg/2018/cut")
		r := &resending{sentFiles: sentOf(t, "ana/sr/run ana/cfg/2018/cut=1"), files: []File{{Path: "ana/sr", Name: "ana/sr"}}}
		r.entries["ana/sr/cfg"] = &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte("../cfg")}
		r.entries["ana/cfg/current"] = &filetree.Entry{Kind: filetree.Entry_KIND_LINK, Target: []byte(c.was)}
		err := os.Symlink("../cfg", "ana/sr/cfg")
		if c.is == "" {
			writeLocal(t, "ana/cfg/current/cut", "")
		} else {
			err = errors.Join(err, os.Symlink(c.is, "ana/cfg/current"))
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := r.gather(""); (err != nil) != c.refused {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
