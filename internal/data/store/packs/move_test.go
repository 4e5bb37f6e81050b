package packs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// swap puts another folder at a path, as a mount would.
func swap(t *testing.T, path, other string) {
	check(t, errors.Join(os.Rename(path, path+".under"), os.Rename(other, path), os.Rename(path+".under", other)))
}

func TestAStoreLeavesAloneTheDiskThatIsMountedOverIt(t *testing.T) {
	path, disk := filepath.Join(t.TempDir(), "objects"), filepath.Join(t.TempDir(), "objects")
	s := open(t, Config{Dir: disk})
	precious := fill(t, s, "task/1/", 40)
	check(t, s.Close())

	s = open(t, Config{Dir: path})
	fill(t, s, "task/2/", 20)
	swap(t, path, disk)
	if _, err := put(s, "task/3/", object(t, "x", 2*SmallObject)); err == nil {
		t.Error("an object was acknowledged that the next start will not find")
	}
	check(t, errors.Join(s.ApplyTombstones([]string{"task/2/"}, 0, 1), s.Close()))
	if n := countWhole(open(t, Config{Dir: path}), precious); n != len(precious) {
		t.Errorf("%d of the disk's %d objects are left", n, len(precious))
	}
}

func TestAPackThatIsPutBackIsNotReplaced(t *testing.T) {
	old, s := open(t, Config{Dir: t.TempDir()}), open(t, Config{Dir: t.TempDir()})
	precious := fill(t, old, "task/1/", 10)[9]
	o, err := old.Find(precious)
	fill(t, s, "task/2/", 1)
	check(t, errors.Join(err, os.Rename(old.packPath(o.pack), s.packPath(o.pack))))
	later := fill(t, s, "task/3/", 20)
	check(t, s.Rescan())
	if !whole(s, precious) || countWhole(s, later) != len(later) {
		t.Error("an object is lost")
	}
}

func TestThePacksMayBeBehindALink(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Symlink(t.TempDir(), filepath.Join(dir, "packs")))
	s := open(t, Config{Dir: dir})
	if n := countWhole(s, fill(t, s, "task/1/", 10)); n != 10 {
		t.Errorf("%d objects are whole", n)
	}
}
