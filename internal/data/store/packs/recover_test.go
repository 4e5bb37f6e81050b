package packs

import (
	"errors"
	"io"
	"os"
	"testing"
)

// hide makes every read of a pack fail, as that of a folder does.
func hide(t *testing.T, pack string) (restore func()) {
	check(t, errors.Join(os.Rename(pack, pack+".kept"), os.Mkdir(pack, 0o700)))
	return func() { check(t, errors.Join(os.Remove(pack), os.Rename(pack+".kept", pack))) }
}

func TestACopyThatCouldNotBeReadIsTakenBack(t *testing.T) {
	s, plain := open(t, Config{Dir: t.TempDir()}), func(r io.Reader) io.Reader { return r }
	id, err := put(s, "task/1/", object(t, "x", 1000))
	check(t, err)
	o, err := s.Find(id)
	check(t, err)
	restore := hide(t, s.packPath(o.pack))
	for range 2 {
		if err := s.Check(id, plain); !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrNotFound) {
			t.Fatalf("checking it: %v", err)
		}
		if back, err := s.Recover(id, plain); back || err != nil {
			t.Fatalf("recovering it too early: %v, %v", back, err)
		}
	}
	restore()
	back, err := s.Recover(id, plain)
	check(t, errors.Join(err, s.Forget(id)))
	if !back || !whole(s, id) {
		t.Error("it is not back")
	}
}

func TestAPackThatCouldNotBeReadAtARebuildIsGoneThroughAgain(t *testing.T) {
	dir := t.TempDir()
	s := open(t, Config{Dir: dir})
	id, err := put(s, "task/1/", object(t, "x", 1000))
	check(t, err)
	o, err := s.Find(id)
	check(t, errors.Join(err, s.Close(), os.RemoveAll(s.path("index"))))
	restore := hide(t, s.packPath(o.pack))
	s = open(t, Config{Dir: dir})
	check(t, s.Rescan())
	restore()
	check(t, s.Rescan())
	if !whole(s, id) {
		t.Error("its object is lost")
	}
}
