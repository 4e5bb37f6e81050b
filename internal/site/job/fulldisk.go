package job

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/sandbox"
)

const (
	// How often, at least, a machine that runs programs asks how much room its disk has, and tries to write to it and read from it.
	diskLook  = 50 * time.Millisecond
	diskProbe = time.Second
	// It asks as often as that room could be filled, up to once a quickestLook.
	bytesPerMs   = 10 << 20
	quickestLook = time.Millisecond
)

// diskWatch counts the times that the machine's disk was found full or failing. The runs share it, since the first to
// end may free the room that another has lacked. It is safe for concurrent use.
type diskWatch struct {
	found atomic.Uint64
	room  atomic.Int64 // at the last look

	mu                  sync.Mutex
	nextLook, nextProbe time.Time
}

// watch looks at the disk until ctx ends. The function that it returns reports whether anyone has found it full since.
func (d *diskWatch) watch(ctx context.Context, box *sandbox.Sandbox) (full func() bool) {
	before, filled := d.found.Load(), box.WatchDisk()
	go func() {
		for {
			select {
			case <-time.After(d.period()):
				if look, probe := d.due(); look {
					d.look(box, probe)
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return func() bool { return d.found.Load() != before || filled() }
}

func (d *diskWatch) period() time.Duration {
	return max(time.Duration(min(d.room.Load()/bytesPerMs, diskLook.Milliseconds()))*time.Millisecond, quickestLook)
}

func (d *diskWatch) due() (look, probe bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if look = now.After(d.nextLook); look {
		d.nextLook = now.Add(d.period() / 2)
	}
	if probe = look && now.After(d.nextProbe); probe {
		d.nextProbe = now.Add(diskProbe)
	}
	return look, probe
}

// look asks the file system how much room it has. Only a probe shows a quota, or a failing device.
func (d *diskWatch) look(box *sandbox.Sandbox, probe bool) {
	room := box.DiskRoom()
	if d.room.Store(room); room == 0 {
		d.found.Add(1)
	} else if probe {
		d.note(box.TryDisk())
	}
}

// note takes any error of the pilot's own.
func (d *diskWatch) note(err error) {
	if fault.OfDisk(err) {
		d.found.Add(1)
	}
}
