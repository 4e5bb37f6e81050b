package job

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

const (
	// How often, at least, a machine that runs untraced programs asks how much room its disk has, and tries to write to it and read from it.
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

// A diskRecord is what speaks against the disk during one run. A traced program's own errors are known. For any other the disk is polled.
type diskRecord struct {
	shared  *diskWatch
	box     *workdir.Box
	before  uint64
	poll    func()
	polling bool
}

// watch begins a record, which lasts until ctx ends.
func (d *diskWatch) watch(ctx context.Context, box *workdir.Box) *diskRecord {
	r := &diskRecord{shared: d, box: box, before: d.found.Load(), poll: func() { d.poll(ctx, box.Sandbox) }}
	r.polls()
	return r
}

// polls reports whether the program's errors may go unseen, and starts to poll if that is news.
func (r *diskRecord) polls() bool {
	if !r.polling && (!r.box.Traces() || r.box.SeenOfProgram().Has(trace.Unseen)) {
		r.polling = true
		go r.poll()
	}
	return r.polling
}

// lookAgain comes before work is taken. A program that has failed may have looked at the room that is left, and so met no error.
func (r *diskRecord) lookAgain(failed bool) {
	if r.polls() || failed {
		r.shared.look(r.box.Sandbox, true)
	}
}

func (r *diskRecord) failure() error {
	r.polls()
	err := fileFault(r.box)
	if errors.Is(err, errBadFile) { // it may be this disk's all the same
		r.shared.look(r.box.Sandbox, true)
	}
	if r.shared.found.Load() != r.before && !errors.Is(err, errDiskFull) {
		return errDiskFull
	}
	return err
}

func (d *diskWatch) poll(ctx context.Context, box *sandbox.Sandbox) {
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
