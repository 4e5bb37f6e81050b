package datasets_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
)

// relink makes a name in a folder a symlink, whatever it was.
func (g grid) relink(folder, name, target string) {
	g.check(os.RemoveAll(filepath.Join(folder, name)), os.Symlink(target, filepath.Join(folder, name)))
}

func TestAPathMeansWhatTheNewestAddSawThere(t *testing.T) {
	t.Parallel()
	for name, add := range map[string][]string{
		"folder": {"add", "d", "calib"},
		"list":   {"add", "d", "--from", "list"},
		"upload": {"upload", "d", "calib"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := start(t, func(*api.Settings) {})
			top := g.Archive
			if name == "upload" {
				top = g.Work
			}
			reads := func(want, dataset, input string) {
				t.Helper()
				g.Write(g.Work, "t.yaml", []byte(dataset+"\njobs: [{inputs: '"+input+"'}]"))
				g.prints(g.Run("submit", "--file", "t.yaml", "--", "sh", "-c", `printf %s= "$(basename {input})"; cat {input}`), "latest="+want)
			}
			g.Write(g.Work, "list", []byte("calib/latest\t3\ncalib/v1\t3\ncalib/v2\t3\n"))
			for file, text := range map[string]string{"latest": "old", "v1": "one", "v2": "two"} {
				g.Write(top, "calib/"+file, []byte(text))
			}
			g.Run(append([]string{"dataset"}, add...)...)
			reads("old", "", "calib/latest")
			for _, step := range [][2]string{{"v2", "two"}, {"v1", "one"}} {
				g.relink(top, "calib/latest", step[0])
				if _, said, _ := g.Try(append([]string{"dataset"}, add...)...); !strings.Contains(said, "Added 2 files") || !strings.Contains(said, "1 further name") {
					t.Errorf("with a link among three names it said %q", said)
				}
				reads(step[1], "", "calib/latest")
				reads(step[1], "dataset: d", "calib/latest")
				g.gives(step[1], "d", "calib/latest")
			}
			reads("two", "", "d@2:calib/latest")
			g.prints(g.Run("submit", "--dataset", "d", "--files-per-job", "9", "--", "cat", "{inputs}"), "onetwo")
		})
	}
}

// Hard links stand for XRootD's symlinks here: neither shows which name will move.
func TestANameThatStandsForSeveralNeverGivesAnotherFile(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	link := func(name, target string) { g.hardLink(g.Archive, name, target) }
	g.Write(g.Archive, "next", []byte("new"))
	g.Write(g.Archive, "run/run2", []byte("two"))
	link("run/latest", "run/run2")
	g.adds("run/run2", "run")
	link("run/latest", "next")
	g.gives("two", "d", "run/run2")

	for folder, args := range map[string][]string{"named": {"named"}, "listed": {"--from", "list"}} {
		g.Write(g.Work, "list", []byte("listed/current\t3\nlisted/old\t3\n"))
		g.Write(g.Archive, folder+"/old", []byte("old"))
		link(folder+"/current", folder+"/old")
		g.adds(folder+"/current", args...)
		link(folder+"/current", "next")
		g.refuses("one of several names", "cat", "--region", "r0", "d", folder+"/current")
		g.gives("old", "d", folder+"/old")
		g.gives("new", g.add(args...), folder+"/current")
	}
}

// pinnedFolder writes a file with two names, of which `current` will count, and another file of that size.
func (g grid) pinnedFolder(top, folder string) {
	g.Write(top, folder+"/old", []byte("old"))
	g.Write(top, folder+"/other", []byte("new"))
	g.hardLink(top, folder+"/current", folder+"/old")
}

func (g grid) hardLink(top, name, target string) {
	g.check(os.RemoveAll(top+"/"+name), os.Link(top+"/"+target, top+"/"+name))
}

func TestAPinFailsOnlyANameThatMayHaveMoved(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Work, "list", []byte("listed/current\t3\nlisted/old\t3\n"))
	datasets := map[string]string{}
	for folder, args := range map[string][]string{"restored": {"restored"}, "listed": {"--from", "list"}, "unlinked": {"unlinked"}, "moved": {"moved"}, "rotated": {"rotated"}} {
		g.pinnedFolder(g.Archive, folder)
		datasets[folder] = g.add(args...)
		g.check(os.Rename(g.Archive+"/"+folder, g.Archive+"/was-"+folder)) // which keeps its inodes taken
		g.pinnedFolder(g.Archive, folder)
	}
	g.check(os.Remove(g.Archive+"/unlinked/current"), os.Remove(g.Archive+"/rotated/old"))
	g.Write(g.Archive, "unlinked/current", []byte("old"))
	for _, folder := range []string{"restored", "listed", "unlinked"} {
		g.gives("old", datasets[folder], folder+"/current")
	}
	for _, folder := range []string{"moved", "rotated"} {
		g.hardLink(g.Archive, folder+"/current", folder+"/other")
		g.refuses("one of several names", "cat", "--region", "r0", datasets[folder], folder+"/current")
	}
}

func TestAPinHoldsAtAnOriginThatJoinsLater(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	mirror, datasets := t.TempDir(), map[string]string{}
	for folder, moves := range map[string]string{"moved": "current", "sound": "old"} {
		g.pinnedFolder(g.Archive, folder)
		datasets[folder] = g.add(folder)
		g.hardLink(g.Archive, folder+"/"+moves, folder+"/other")
	}
	g.check(os.CopyFS(mirror, os.DirFS(g.Archive)))
	g.addOrigin("b", mirror)
	g.refuses("one of several names", "cat", "--region", "r0", datasets["moved"], "moved/current")
	g.gives("old", datasets["sound"], "sound/current")
}

func TestOneOriginVouchesForAPinnedFileThatAnotherHasCopied(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	b.noBytes.Store(true) // so that the add gives no hash
	g.pinnedFolder(g.Archive, "run")
	g.Write(b.dir, "run/current", []byte("old"))
	dataset := g.add("run")
	g.check(os.Rename(g.Archive+"/run", g.Archive+"/was"))
	g.Write(g.Archive, "run/current", []byte("old"))
	b.noBytes.Store(false)
	g.gives("old", dataset, "run/current")
	if out, said, _ := g.Try("grid", "--check"); strings.Contains(out+said, "bad replicas") {
		t.Errorf("a sound copy was set aside: %s%s", out, said)
	}
}

func TestAFileHasOneEntryWhetherOrNotItsOtherNamesAreAdded(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Work, "list", []byte("c/current\t3\n"))
	for folder, adds := range map[string][][]string{"a": {{"a"}, {"a/current"}}, "b": {{"b/current"}, {"b"}}, "c": {{"c"}, {"--from", "list"}}} {
		g.pinnedFolder(g.Archive, folder)
		first, second := g.add(adds[0]...), g.add(adds[1]...)
		if one, two := g.entries(first)[0], g.entries(second)[0]; one.GetId() != two.GetId() {
			t.Errorf("%v gave %v and %v", adds, one, two)
		}
		g.hardLink(g.Archive, folder+"/current", folder+"/other")
		g.refuses("one of several names", "cat", "--region", "r0", second, folder+"/current")
	}
}

func TestAPathThatIsRefusedHidesNoOtherOfAList(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	list := "a/bad\t3\nlatest/meta\t3\n"
	for i := range 50 {
		g.Write(g.Archive, fmt.Sprint("run", i, "/meta"), []byte("run"))
		list += fmt.Sprint("run", i, "/meta\t3\n")
	}
	g.check(os.Mkdir(g.Archive+"/a", 0o755))
	g.relink(g.Archive, "a/bad", "/outside")
	g.relink(g.Archive, "latest", "run7")
	g.Write(g.Work, "list", []byte(list))
	if files := g.entries(g.add("--from", "list")); len(files) != 51 {
		t.Errorf("50 files, a link to one and a bad path count as %d", len(files))
	}
}

func TestAliasesDoNotUseUpWhatAnAddCompares(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	mirror := t.TempDir()
	for _, top := range []string{g.Archive, mirror} {
		g.Write(top, "run/f", make([]byte, 8<<20))
		for i := range 520 { // over 4 GiB
			g.relink(top, fmt.Sprint("run/link", i), "f")
		}
	}
	g.addOrigin("b", mirror)
	if files := g.entries(g.add("run")); len(files) != 1 || len(files[0].GetHash()) == 0 {
		t.Errorf("the add did not compare the copies: %v", files)
	}
}

func TestALinkThatLeadsToTwoFilesDoesNotMakeThemOne(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	mirror := t.TempDir()
	for top, newest := range map[string]string{g.Archive: "v2", mirror: "v1"} {
		for _, folder := range []string{"soft", "hard"} {
			g.Write(top, folder+"/v1", []byte("one"))
			g.Write(top, folder+"/v2", []byte("two"))
		}
		g.check(os.Symlink(newest, top+"/soft/latest"))
		g.hardLink(top, "hard/latest", "hard/"+newest)
		g.Write(top, "apart/"+newest, []byte(newest))
		g.hardLink(top, "apart/2027", "apart/"+newest) // the likeliest to be a file's own name
	}
	g.addOrigin("b", mirror)
	for _, folder := range []string{"soft", "hard", "apart"} {
		var paths []string
		for _, f := range g.entries(g.add(folder)) {
			paths = append(paths, strings.TrimPrefix(f.GetPath(), folder+"/"))
		}
		if fmt.Sprint(paths) != "[v1 v2]" {
			t.Errorf("%s has %v", folder, paths)
		}
	}
}

func TestTheCheckHoldsADrainThatAPinnedFileWouldNotSurvive(t *testing.T) {
	t.Parallel()
	g, b := start(t, func(*api.Settings) {}), t.TempDir()
	g.Write(g.Archive, "other", nil)
	g.pinnedFolder(b, "run")
	stop := g.addOrigin("b", b)
	dataset := g.add("run")
	g.Write(g.Archive, "run/current", []byte("old"))
	g.Write(g.Archive, "run/other", []byte("new"))
	g.Run("admin", "node", "drain", "b")
	g.Eventually("the check to name the file", func() bool {
		out, said, code := g.Try("grid", "--check")
		return code != 0 && strings.Contains(out+said, `"run/current"`)
	})
	g.Write(g.Archive, "run/old", []byte("old"))
	g.Eventually("the check to pass", func() bool {
		_, _, code := g.Try("grid", "--check")
		return code == 0
	})
	g.Run("admin", "node", "remove", "b")
	stop()
	g.gives("old", dataset, "run/current")
}

func TestTheCheckLetsAnOriginGoIfAnotherWasListedWithThePinnedFile(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	b := g.addMirror()
	b.noBytes.Store(true) // so that the add gives no hash
	g.pinnedFolder(g.Archive, "run")
	g.Write(b.dir, "run/current", []byte("old"))
	dataset := g.add("run")
	b.noBytes.Store(false)
	g.check(os.Remove(g.Archive + "/run/old"))
	g.Run("admin", "node", "drain", "b")
	g.Eventually("the check to pass", func() bool {
		_, _, code := g.Try("grid", "--check")
		return code == 0
	})
	g.gives("old", dataset, "run/current")
}

func TestAFileThatIsRenamedAheadOfItsMirrorCountsOnceThroughItsSymlink(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	mirror := t.TempDir()
	for top, name := range map[string]string{g.Archive: "v2", mirror: "v1"} {
		for folder, bytes := range map[string]string{"renamed": "same", "replaced": name, "twins": "same"} {
			g.Write(top, folder+"/"+name, []byte(bytes))
			g.check(os.Symlink(name, top+"/"+folder+"/latest"))
		}
	}
	g.Write(g.Archive, "twins/v1", []byte("same"))
	g.addOrigin("b", mirror)
	for folder, want := range map[string]int{"renamed": 1, "replaced": 2, "twins": 2} {
		if files := g.entries(g.add(folder)); len(files) != want {
			t.Errorf("%s has %v", folder, files)
		}
	}
}

func TestAnOtherNameThatOneOriginCannotServeDoesNotFailTheCheck(t *testing.T) {
	t.Parallel()
	g, leaving, odd := start(t, func(*api.Settings) {}), t.TempDir(), t.TempDir()
	g.Write(g.Archive, "other", nil)
	g.pinnedFolder(leaving, "run")
	g.addOrigin("leaving", leaving)
	g.add("run")
	g.pinnedFolder(g.Archive, "run")
	g.Write(odd, "run/current", []byte("old"))
	g.check(os.Symlink(odd+"/run/current", odd+"/run/old"))
	g.addOrigin("odd", odd)
	g.Run("admin", "node", "drain", "leaving")
	g.Eventually("the check to pass", func() bool {
		_, _, code := g.Try("grid", "--check")
		return code == 0
	})
}
