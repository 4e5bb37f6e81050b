package dirlock

import (
	"testing"
	"testing/synctest"

	"example.org/tess/internal/platform/bugtest"
)

func TestAPausedServerOnAHostOfTheSameNameIsNotTakenForDead(t *testing.T) {
	dir := t.TempDir()
	if _, err := on(t, "elsewhere", dir+"/"+fileName, never); err != nil {
		t.Fatal(err)
	}
	var err error
	synctest.Test(t, func(*testing.T) {
		var second *Lock
		if second, err = Dir(dir); err == nil {
			second.Close()
		}
	})
	bugtest.Shows(t, err == nil, "3133: a second server gets the folder, while the first can still write to it", err)
}
