package checkpoint

import (
	"errors"
	"testing"
	"time"

	"example.org/tess/internal/data/parcel/parceltest"
)

func TestAnOutsizeSaveBorrowsSpareRoomAndLeavesOthersTheirs(t *testing.T) {
	used := int64(0)
	space := Space(func() (int64, int64) { return used, 10*limit - used })
	v, outsize := newSaveDir(t.TempDir(), limit, space), parceltest.Files{"state": make([]byte, 4*limit)}
	v.spare, v.keepsLast = space.spare, true
	for serial := range uint64(3) {
		if err := errors.Join(keep(t, v, 0, serial, outsize), keep(t, v, 1, serial, state(attempt(1, 1), serial))); err != nil {
			t.Fatal(err)
		}
	}
	if err := keep(t, v, 2, 0, outsize); !errors.Is(err, errPastLimit) {
		t.Errorf("one that would leave the first no room for its next: %v", err)
	}
	used = 5 * limit
	if err := keep(t, v, 0, 3, outsize); !errors.Is(err, errPastLimit) || len(v.versions(job{task: 1})) != 1 {
		t.Errorf("once outputs have taken the room: %v, and %v are kept", err, v.versions(job{task: 1}))
	}
	v.discard(job{task: 1}, 1)
	if v.discard(job{task: 1, job: 1}, 1); v.usedBytes() != 0 {
		t.Errorf("%d bytes are left", v.usedBytes())
	}
}

func TestASaveOfTwoFifthsOfAStoreIsKeptAndReplaced(t *testing.T) {
	for _, measured := range []int64{0, 1} { // a disk's free room is less by the saves, and that under a --size is not
		var v *saveDir
		space := Space(func() (int64, int64) { return 0, 10*limit - measured*v.usedBytes() })
		v = newSaveDir(t.TempDir(), limit, space)
		v.spare, v.keepsLast = space.spare, true
		for serial := range uint64(3) {
			if err := keep(t, v, 0, serial, parceltest.Files{"state": make([]byte, 4*limit+serial)}); err != nil {
				t.Fatal(err)
			}
		}
		if err := keep(t, v, 0, 3, parceltest.Files{"state": make([]byte, 46*limit/10)}); !errors.Is(err, errPastLimit) {
			t.Errorf("one that could not be replaced in its turn: %v", err)
		}
	}
}

func TestTwoAttemptsOutsizeSavesDoNotKeepOverHalfOfAStore(t *testing.T) {
	space := Space(func() (int64, int64) { return 0, 10 * limit })
	v := newSaveDir(t.TempDir(), limit, space)
	v.spare = space.spare
	v.mu.Lock()
	for attempt := range uint32(2) {
		v.count(4*limit, +1)
		v.add(&saved{Version: Version{Attempt: attempt + 1}, on: v.home, size: 4 * limit})
	}
	v.unlock()
	if kept := v.versions(job{}); len(kept) != 1 || kept[0].Attempt != 2 {
		t.Errorf("it keeps %v", kept)
	}
}

func TestALargeSaveIsReplacedAfterItsStoreHasRestartedOrGrown(t *testing.T) {
	var v *saveDir
	dir, disk, onDisk := t.TempDir(), int64(10*limit), int64(0)
	space := Space(func() (int64, int64) { return 0, disk - onDisk })
	start := func() {
		v = newSaveDir(dir, (disk-onDisk)/10, space)
		v.spare, v.keepsLast = space.spare, true
		if err := v.scan(time.Now()); err != nil {
			t.Fatal(err)
		}
	}
	save := func(when string, serial uint64, size int) {
		if err := keep(t, v, 0, serial, parceltest.Files{"state": make([]byte, size)}); err != nil {
			t.Errorf("%s: %v", when, err)
		}
		onDisk = v.usedBytes()
	}
	start()
	save("at first", 0, 4*limit)
	start()
	save("after a restart", 1, 4*limit)
	disk *= 4
	save("on a larger disk", 2, 12*limit)
}
