package checkpoint

import (
	"bytes"
	"os"
	"testing"
	"time"

	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

func TestATornSaveIsNoSecondCopy(t *testing.T) {
	t.Parallel()
	for name, tear := range map[string]func([]byte) []byte{
		"empty":     func([]byte) []byte { return nil },
		"cut short": func(b []byte) []byte { return b[:len(b)/2] },
		"a hole":    func(b []byte) []byte { return append(b[:len(b)-100:len(b)-100], make([]byte, 100)...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRegion(t, 2)
			torn, other := r.keeper(0, 0), r.keeper(0, 1)
			r.plant(attempt(0, 1), 1, torn, other)
			torn.stop()
			path := torn.files()[0]
			whole, err := os.ReadFile(path)
			r.check(err)
			r.check(os.WriteFile(path, tear(whole), 0o600))
			r.start(torn)
			waittest.Until(t, "a whole second copy, in its room", func() bool {
				now, _ := os.ReadFile(path)
				return bytes.Equal(now, whole) && torn.reserved.Load() == int64(len(whole))
			})
		})
	}
}

func TestASaveThatIsTornEverywhereHoldsNothingUp(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	c := r.keeper(0, 0)
	r.plant(attempt(0, 1), 1, c)
	r.plant(attempt(0, 2), 1, c)
	c.stop()
	r.check(os.Truncate(c.path(attempt(0, 2), 1, state(attempt(0, 2), 1).Parcel(t)), 0))
	r.start(c)
	r.addCache("added")
	waittest.Until(t, "only the save before it to count", func() bool {
		status := r.Status(c.Name)
		return len(c.files()) == 1 && len(status.GetProblems()) == 0 && status.GetUnhandedSaves() == 1
	})
	r.mustResume(0, []uint32{2, 1}, 1, 1)
}

func TestACacheWhoseClockHasGoneBackStillMakesSecondCopies(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	c := r.keeper(0, 0)
	r.plant(attempt(0, 1), 1, c)
	c.stop()
	r.check(os.Chtimes(c.files()[0], time.Time{}, time.Now().Add(time.Hour)))
	r.start(c)
	added := r.addCache("added")
	waittest.Until(t, "a second copy", func() bool { return len(added.files()) == 1 })
}

func (r *region) addCache(name string) *testCache {
	c := &testCache{Node: &node.Node{Name: name}}
	r.start(c)
	return c
}
