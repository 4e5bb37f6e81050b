package dirlock

import (
	"errors"
	"testing"
	"testing/synctest"

	"example.org/tess/internal/platform/bugtest"
)

// afterSilence has a server take the folder of a silent one, on a host of the same name.
func afterSilence(t *testing.T, firstMachine, secondMachine string) (err error) {
	defer func(own func() string) { machineID = own }(machineID)
	dir := t.TempDir()
	machineID = func() string { return firstMachine }
	if _, err := on(t, "elsewhere", dir+"/"+fileName, never); err != nil {
		t.Fatal(err)
	}
	machineID = func() string { return secondMachine }
	synctest.Test(t, func(*testing.T) {
		var second *Lock
		if second, err = Dir(dir); err == nil {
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
	err := afterSilence(t, "", "")
	bugtest.Shows(t, err == nil, "3133: a second server gets the folder, while the first can still write to it", err)
}
