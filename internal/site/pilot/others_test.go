package pilot

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// foundBeside makes folders, and returns those that the pilot in own takes for other pilots'.
func foundBeside(t *testing.T, own string, dirs ...string) (found []string) {
	t.Helper()
	top, err := filepath.EvalSymlinks(t.TempDir())
	for _, dir := range append(dirs, own) {
		if err == nil {
			err = os.MkdirAll(filepath.Join(top, dir), 0o700)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	own = filepath.Join(top, own)
	near, _ := otherPilots(filepath.Dir(filepath.Dir(own)), own)
	for _, dir := range near {
		found = append(found, dir[len(top)+1:])
	}
	return found
}

func TestAPilotFindsThoseBesideIt(t *testing.T) {
	got := foundBeside(t, "a/tess-work", "b/tess-work", "data", "tess-pilot-1")
	if !slices.Equal(got, []string{"b/tess-work", "tess-pilot-1"}) {
		t.Errorf("it hides %q", got)
	}
}

func TestAPilotFindsThoseElsewhereInAMount(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	start := func(work string) *roster {
		if err := os.MkdirAll(top+work, 0o700); err != nil {
			t.Fatal(err)
		}
		return enterRoster(top+"/roster", top+work)
	}
	finds := func(when string, r *roster, want ...string) {
		t.Helper()
		if got := slices.Sorted(maps.Keys(rosters{r}.others())); !slices.Equal(got, want) {
			t.Errorf("%s, it hides %q, want %q", when, got, want)
		}
	}
	a, b := start("/job1/a/tess-work"), start("/job2/b/tess-work")
	finds("at first", a, b.work)
	finds("at first", b, a.work)
	if err := os.RemoveAll(a.dir); err != nil {
		t.Fatal(err)
	}
	rosters{b}.others()
	finds("after /tmp was cleaned", a, b.work)
	b.leave()
	finds("after the other left", a)

	killed := start("/job3/c/tess-work")
	a.prune()
	finds("while a killed one's files stay", a, killed.work)
	if err := os.Remove(killed.work); err != nil {
		t.Fatal(err)
	}
	a.prune()
	finds("when they have gone", a)
}

func TestARosterThatOthersMayWriteToIsNotBelieved(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.Chmod(dir, 0o777), os.Symlink("/usr", dir+"/planted")); err != nil {
		t.Fatal(err)
	}
	if got := (rosters{enterRoster(dir, t.TempDir())}).others(); len(got) > 0 {
		t.Errorf("it hides %q", got)
	}
}

func TestAnIdlePilotStaysListedWhenTmpIsCleaned(t *testing.T) {
	dir := t.TempDir() + "/roster"
	idle, killed := enterRoster(dir, t.TempDir()), enterRoster(dir, t.TempDir())
	if err := errors.Join(os.Remove(idle.link), unix.Lutimes(killed.link, make([]unix.Timeval, 2))); err != nil {
		t.Fatal(err)
	}
	idle.keep(time.Millisecond, time.Millisecond)
	defer idle.leave()
	for _, link := range []string{idle.link, killed.link} {
		for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			if info, err := os.Lstat(link); err == nil && info.ModTime().Unix() > 0 {
				break
			} else if time.Now().After(end) {
				t.Fatalf("a link is not renewed: %v", err)
			}
		}
	}
}

func TestPilotsFindEachOtherWhileOnePlaceWorks(t *testing.T) {
	closed, open := os.DevNull, t.TempDir()
	a, b, lost := enterRosters(t.TempDir(), closed, open), enterRosters(t.TempDir(), t.TempDir(), open), enterRosters(t.TempDir(), closed)
	defer a.leave()
	defer lost.leave()
	before := a.others()
	if a.unlisted() != nil || lost.unlisted() == nil || before[b[0].work] == "" || b.others()[a[0].work] == "" {
		t.Errorf("they hide %q and %q; their errors: %v, %v", before, b.others(), a.unlisted(), lost.unlisted())
	}
	b.leave()
	again := enterRosters(b[0].work, open)
	defer again.leave()
	if maps.Equal(before, a.others()) {
		t.Error("a pilot that starts again passes for the one before")
	}
}

func TestAPilotFindsThoseBesideItThroughLinks(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	err = errors.Join(err, os.MkdirAll(top+"/pool/a/tess-work", 0o700), os.MkdirAll(top+"/far/tess-work", 0o700))
	for name, to := range map[string]string{"b": "../far", "disk": "/proc/sys", "loop": "loop", "nowhere": "../gone", "self": top + "/pool/a"} {
		err = errors.Join(err, os.Symlink(to, top+"/pool/"+name))
	}
	if err != nil {
		t.Fatal(err)
	}
	near, far := otherPilots(top+"/pool", top+"/pool/a/tess-work")
	if !slices.Equal(near, []string{top + "/far/tess-work"}) || !slices.Equal(far, []string{"/proc/sys/tess-work"}) {
		t.Errorf("it hides %q, and without a look %q", near, far)
	}
}
