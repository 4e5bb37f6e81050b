package pilot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
)

// health finds out whether a pilot that is alive gets nowhere: its disk hangs, or no store answers it.
// The leader then gives it no work, and has others run the attempts that are stuck. The zero health is sound.
type health struct {
	mayPark  atomic.Bool // no leader answers, and a relay would keep a report
	toCentre atomic.Bool // one does, and it does not hear the region's stores

	mu        sync.Mutex
	diskHung  bool
	stalled   atomic.Int64 // for how many nanoseconds in all a try of the disk has been overdue
	noStores  bool
	atStores  map[*storeCall]bool
	onChanged func()
}

// A storeCall is an attempt's wait for the stores.
type storeCall struct {
	attempt attemptKey
	began   time.Time
	broken  int // tries in a row
	brokeAt time.Time
}

const (
	// looksPerLease sets how often the disk, and silent stores, are tried.
	looksPerLease = 4
	// mostBroken is how many tries of one upload may break in a row before the way to the stores counts as cut, whatever probes find.
	mostBroken = 6
	// leastDiskPatience is what a sound disk may take to sync under load.
	leastDiskPatience = 10 * time.Second
)

// watchHealth keeps p.health up to date until ctx ends.
func (p *Pilot) watchHealth(ctx context.Context) error {
	probe, err := os.CreateTemp(p.folder.work(), "probe")
	if err != nil {
		return err
	}
	if err := os.Remove(probe.Name()); err != nil {
		return errors.Join(err, probe.Close())
	}
	go func() {
		defer probe.Close()
		p.health.watchDisk(ctx, p.uplink.lease, func() { p.health.timeTry(stallTick, func() { tryDisk(probe) }) })
	}()
	go p.health.watchStores(ctx, p.uplink.lease, p.storeAnswers)
	return nil
}

type probeFile interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
	Fd() uintptr
}

// tryDisk writes to the disk and reads from it, past the kernel's cache.
// A disk that fails says so to the jobs too. Only one that never answers is for this to find.
func tryDisk(probe probeFile) {
	data := []byte{1}
	_, _ = probe.WriteAt(data, 0)
	_ = probe.Sync()
	_ = unix.Fadvise(int(probe.Fd()), 0, 0, unix.FADV_DONTNEED)
	_, _ = probe.ReadAt(data, 0)
}

const stallTick = 2 * time.Second

// timeTry adds each whole tick that a try takes to h.stalled, as it passes.
func (h *health) timeTry(tick time.Duration, try func()) {
	answered := make(chan struct{})
	go func() { try(); close(answered) }()
	for {
		select {
		case <-answered:
			return
		case <-time.After(tick):
			h.stalled.Add(int64(tick))
		}
	}
}

// excuseFromNow returns a function that blames the disk for an attempt's running out of time, if it has stood still for a tenth of that.
func (h *health) excuseFromNow(limit time.Duration) func(*api.Report) {
	before := h.stalled.Load()
	return func(report *api.Report) {
		if lost := time.Duration(h.stalled.Load() - before); report.GetOutcome() == api.Outcome_OUTCOME_OUT_OF_TIME && lost >= limit/10 {
			explained(report, fmt.Errorf("%s, but the machine's disk stood still for at least %v of that", report.GetReason(), lost))
		}
	}
}

// watchDisk takes the disk for hung while a try has been out for a lease. It counts
// its looks and not the time, so that a pilot which was frozen does not blame its disk.
func (h *health) watchDisk(ctx context.Context, lease func() time.Duration, try func()) {
	for pause(ctx, max(lease(), leastDiskPatience)/looksPerLease) {
		answered := make(chan struct{})
		go func() { try(); close(answered) }()
		for looks := 1; answered != nil; looks++ {
			select {
			case <-answered:
				answered = nil
				h.set(&h.diskHung, false)
			case <-time.After(max(lease(), leastDiskPatience) / looksPerLease):
				h.set(&h.diskHung, looks >= looksPerLease)
			case <-ctx.Done():
				return
			}
		}
	}
}

// watchStores asks whether any store answers while an attempt is slow with them, and takes
// them for out of reach from when none has for about a lease until one does.
func (h *health) watchStores(ctx context.Context, lease func() time.Duration, answers func(context.Context) bool) {
	for silences := 0; pause(ctx, lease()/looksPerLease); {
		switch {
		case silences == 0 && !h.slowWithStores(lease()/looksPerLease):
		case !answers(ctx):
			silences++
			h.noteTry(nil, false) // that explains what has broken so far
		case h.uploadsBreak(lease()):
			silences++
		default:
			silences = 0
		}
		h.set(&h.noStores, silences >= looksPerLease-1)
	}
}

// storeAnswers reports whether any store gives a sign of life, to a probe or to another call. One that is full, or will not take
// some job's output, is no fault of this machine's. One that lacks a partner or a disk does not count while two others
// are silent, since those may serve other machines.
func (p *Pilot) storeAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	calls, patience := p.stores.HTTP(), 2*liveness.Patience(p.uplink.lease())
	stores := calls.Prefer(placement.Order(p.uplink.directory(), p.uplink.region, p.uplink.name), patience)
	type answer struct{ heard, unready bool }
	answers := make(chan answer, len(stores))
	for i, store := range stores {
		heard := calls.Heard(store.GetAddress())
		go func() {
			var err error
			if pause(ctx, patience*time.Duration(i)/time.Duration(len(stores))) { // the first usually spares the others
				// To give up a question would close its connection, and the next look's handshakes would fill a link that is slow already.
				_, err = calls.Fetch(context.WithoutCancel(ctx), liveness.Request{Method: http.MethodGet, Address: store.GetAddress(), Path: storeclient.ReadyPath}, patience)
			}
			answers <- answer{calls.Heard(store.GetAddress()) != heard, liveness.Status(err) == http.StatusServiceUnavailable}
		}()
	}
	unready := 0
	for range stores {
		a := <-answers
		if a.unready {
			unready++
		}
		if a.heard && (!a.unready || len(stores)-unready < 2) {
			return true
		}
	}
	return false
}

// pause reports whether ctx outlasted it.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func (h *health) set(fault *bool, to bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if *fault != to && h.onChanged != nil {
		h.onChanged()
	}
	*fault = to
}

// notify has fn, which must not block, called at each change.
func (h *health) notify(fn func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.onChanged = fn
}

// noteTry notes whether a try to upload an attempt's result broke on its way.
func (h *health) noteTry(id *api.AttemptID, broke bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for call := range h.atStores {
		switch {
		case !broke: // the way is open to the others too
			call.broken = 0
		case call.attempt == keyOf(id):
			call.broken, call.brokeAt = call.broken+1, time.Now()
		}
	}
}

// uploadsBreak leaves out a try that has been under way for a lease, since that one moves.
func (h *health) uploadsBreak(lease time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for call := range h.atStores {
		if call.broken >= mostBroken && time.Since(call.brokeAt) < lease {
			return true
		}
	}
	return false
}

// callStores notes that an attempt waits for the stores, until done is called.
func (h *health) callStores(id *api.AttemptID) (done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	call := &storeCall{attempt: keyOf(id), began: time.Now()}
	if h.atStores == nil {
		h.atStores = map[*storeCall]bool{}
	}
	h.atStores[call] = true
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.atStores, call)
	}
}

func (h *health) slowWithStores(limit time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for call := range h.atStores {
		if time.Since(call.began) >= limit {
			return true
		}
	}
	return false
}

// describe adds any trouble to a request, and marks the attempts that it holds up.
func (h *health) describe(req *api.SyncRequest) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.diskHung:
		req.Trouble = api.Trouble_TROUBLE_DISK
	case h.noStores:
		req.Trouble = api.Trouble_TROUBLE_STORES
	default:
		return
	}
	calling := map[attemptKey]bool{}
	for call := range h.atStores {
		calling[call.attempt] = true
	}
	for _, held := range req.GetHeld() {
		held.Stuck = h.diskHung || calling[keyOf(held.GetId())]
	}
}
