package dirlock

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
)

// afterSilence has a server take the folder of a silent one, on a host of the same name.
func afterSilence(t *testing.T, firstMachine, secondMachine string) (err error) {
	dir := t.TempDir()
	first, err := on(t, "elsewhere", dir+"/"+fileName, never)
	if err == nil {
		first.mu.Lock()
		old := first.path(first.self)
		first.self.machine = firstMachine
		err = os.Rename(old, first.path(first.self))
		first.mu.Unlock()
	}
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(*testing.T) {
		var second *Lock
		if second, err = dirOn(secondMachine, dir); err == nil {
			second.Close()
		}
	})
	return err
}

func TestAPausedServerOnAHostOfTheSameNameIsNotTakenForDead(t *testing.T) {
	if err := afterSilence(t, "a", "b"); !errors.Is(err, ErrHeld) {
		t.Errorf("on another machine: %v", err)
	}
	if err := afterSilence(t, "a", "a"); err != nil {
		t.Errorf("after a restart of the machine: %v", err)
	}
}

func TestAPausedServerInAContainerOfTheSameNameIsNotTakenForDead(t *testing.T) {
	for _, ids := range [][2]string{{"", ""}, {"a", ""}, {"", "a"}} {
		if err := afterSilence(t, ids[0], ids[1]); !errors.Is(err, ErrHeld) {
			t.Errorf("%q: %v", ids, err)
		}
	}
}
