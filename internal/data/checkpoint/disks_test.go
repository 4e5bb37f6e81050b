package checkpoint

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
)

func (r *region) furtherDisk(loaded chan struct{}) Disk {
	if loaded == nil {
		loaded = make(chan struct{})
		close(loaded)
	}
	return Disk{Dir: r.t.TempDir() + "/checkpoints", Loaded: loaded, Room: func() Room { return &testCache{} }}
}

func TestASaveOnADiskThatHasGoneIsCopiedAgain(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 3), attempt(0, 1)
	first, second, third := r.keeper(0, 0), r.keeper(0, 1), r.keeper(0, 2)
	r.plant(id, 1, first, second)
	waittest.Until(t, "the second's reliance on the first", func() bool { return r.Status(second.Name).GetSavesRestOn()[first.Name] != "" })
	r.check(os.Rename(first.Dir+"/checkpoints", first.Dir+"/gone"))
	waittest.Until(t, "a new copy, and word of the disk", func() bool {
		return third.has(id, 1, state(id, 1).Parcel(t)) && strings.Contains(strings.Join(r.Status(first.Name).GetProblems(), ""), first.Dir)
	})
	r.check(os.Rename(first.Dir+"/gone", first.Dir+"/checkpoints"))
	waittest.Until(t, "the disk's return", func() bool { return len(r.Status(first.Name).GetProblems()) == 0 })
	r.plant(id, 2, first)
}

func TestALaterSaveOnADiskThatHasGoneDoesNotStandForACopy(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 3), attempt(0, 1)
	first, second, third := r.keeper(0, 0), r.keeper(0, 1), r.keeper(0, 2)
	first.stop()
	first.others = []Disk{r.furtherDisk(nil)}
	r.start(first)
	r.plant(id, 2, first)
	r.check(os.Rename(first.Dir+"/checkpoints", first.Dir+"/gone"))
	waittest.Until(t, "a move to the other disk", func() bool { return first.server.saveDir.currentHome().dir == first.others[0].Dir })
	if err := keep(t, first.server.saveDir, 0, 1, state(id, 1)); !errors.Is(err, errNoDisk) {
		t.Errorf("a save that it does not keep was answered with %v", err)
	}
	r.plant(id, 1, second)
	first.server.incarnation.Store(new("after the second had its save"))
	waittest.Until(t, "a copy that can be read", func() bool { return third.has(id, 1, state(id, 1).Parcel(t)) })
	r.plant(id, 3, first)
}

func TestSavesAreFoundOnEveryDisk(t *testing.T) {
	t.Parallel()
	for _, loaded := range []chan struct{}{nil, make(chan struct{})} {
		r := newRegion(t, 1)
		c := r.keeper(0, 0)
		r.plant(attempt(0, 1), 1, c)
		c.stop()
		c.others = []Disk{r.furtherDisk(loaded)}
		r.check(os.Rename(c.Dir+"/checkpoints", c.others[0].Dir))
		if r.start(c); loaded != nil {
			l := r.client.newLoader(r.capability(attempt(0, 2)), &line{id: attempt(0, 0), resume: []*api.Resume{{Attempt: 1, Caches: r.all()}}})
			waittest.Until(t, "an answer for a job that has told of no save", func() bool { return !l.survey(t.Context(), l.patience()).blind })
			if l.resume[0].Serial = 1; !l.survey(t.Context(), l.patience()).blind {
				t.Error("it says that it has no save before its disk has loaded")
			}
			close(loaded)
			waittest.Until(t, "a look at the disk", func() bool { return !c.server.mayHoldMore() })
		}
		r.mustResume(0, []uint32{1}, 1, 1)
	}
}

func TestAHungDiskStopsNeitherTheStatusNorLaterSaves(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	c := r.keeper(0, 0)
	c.stop()
	c.others = []Disk{r.furtherDisk(nil)}
	r.start(c)
	defer c.stop()
	v, hung, thaw, ended := c.server.saveDir, make(chan struct{}), make(chan struct{}), make(chan error)
	v.rename = func(from, to string) error {
		if strings.HasPrefix(to, c.Dir) {
			close(hung)
			<-thaw
		}
		return os.Rename(from, to)
	}
	go func() { ended <- keep(t, v, 0, 1, state(attempt(0, 1), 1)) }()
	<-hung
	c.server.judge(c.server.disks[0], errHangs)
	c.server.report(&api.NodeStatus{})
	waittest.Until(t, "a move to the other disk", func() bool { return v.currentHome().dir == c.others[0].Dir })
	r.plant(attempt(0, 1), 2, c)
	close(thaw)
	r.check(<-ended)
	r.mustResume(0, []uint32{1}, 1, 2)
}

func TestASaveAndItsNameAreOnDiskBeforeTheLastIsDeleted(t *testing.T) {
	v, id := newSaveDir(t.TempDir(), limit, &testCache{}), attempt(0, 1)
	if err := keep(t, v, 0, 1, state(id, 1)); err != nil {
		t.Fatal(err)
	}
	var steps []string
	var failing string
	step := func(name string) error {
		if last, _ := filepath.Glob(v.home.dir + "/v1-1-0-1-1-*"); len(last) != 1 {
			t.Errorf("the last save had gone before the %s", name)
		}
		if steps = append(steps, name); name == failing {
			return os.ErrInvalid
		}
		return nil
	}
	v.sync = func(*os.File) error { return step("sync") }
	v.rename = func(from, to string) error { return errors.Join(os.Rename(from, to), step("rename")) }
	for _, failing = range []string{"sync", "rename", ""} {
		if err := keep(t, v, 0, 2, state(id, 2)); (err == nil) != (failing == "") {
			t.Errorf("with %q failing: %v", failing, err)
		}
	}
	if !slices.Equal(steps, strings.Fields("sync sync rename sync rename")) {
		t.Errorf("the steps were %v", steps)
	}
}
