package saves

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/meter"
	"example.org/tess/internal/site/job/outputs"
)

// Saver sends checkpoints while the job goes on. Each holds all progress, so of
// those that wait only the newest is sent.
type Saver struct {
	Config
	ctx    context.Context
	cancel context.CancelFunc
	warmed bool
	held   *Save // by Races
	// Only the sender touches these:
	last   *parcel.Manifest
	cutter *cutter // nil under a leader of release 0.8, which might give the job to a pilot that cannot read chunks

	mu      sync.Mutex
	waiting *Save
	idle    chan struct{} // nil before the first save; closed while nothing is being sent
	serial  uint64
	cutOff  bool // the caches take no saves, so the job does not wait for them
	// When the oldest progress that is not stored was offered, of that being sent and that waiting; zero if there is none.
	sentSince, waitingSince time.Time

	settled time.Duration // see Stored
	News    chan struct{} // told when a save is stored or given up
	cost    Cost          // of the last image that was stored
	failing time.Time     // since when no cache has taken a save
}

// Cost is what the storing of a save took.
type Cost struct {
	Bytes int64 // that the save before it did not have
	Took  time.Duration
}

// LastImage is the cost of the last image that was stored, or zero.
func (s *Saver) LastImage() Cost {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cost
}

// Config is what a saver needs of its attempt.
type Config struct {
	Binding *api.Binding
	Keeper  Keeper // nil if nothing is saved
	// Races files saves apart until Release, since they would hide those of the attempt that is raced.
	Races    bool
	Spool    *outputs.Spool
	Meter    *meter.Meter
	Settings func() *api.Settings
	Abort    func(error) // ends the attempt
	// NeedsStores, if set, is called while the job waits for a save that no server has taken. A pilot that reaches
	// no store then says so, and the job moves to another before it would go on unsaved where it could never commit.
	NeedsStores func() (done func())
}

// Start returns a saver that works until ctx ends or it is stopped.
func Start(ctx context.Context, cfg Config) *Saver {
	s := &Saver{Config: cfg, News: make(chan struct{}, 1)}
	if cfg.Binding.GetSaveKey() != nil {
		s.cutter = new(cutter)
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// Warm connects to the job's caches. It is called once the first inputs are there, which
// are more urgent, and jobs that started together then share connections.
func (s *Saver) Warm() {
	if s.Keeper != nil && !s.warmed {
		s.warmed = true
		go s.Keeper.Warm(s.ctx, s.Binding.GetId())
	}
}

// Offer has a save sent, in place of any that waits.
func (s *Saver) Offer(next *Save) {
	if s.Keeper == nil || s.Races {
		s.held = new(*next)
		s.held.Stale = nil
		s.Forgo(next.Position)
		if next.forked = s.Keeper != nil && next.CopyOf == nil && s.Binding.GetRace().GetForkCapability() != ""; !next.forked {
			s.Spool.Drop(next.Stale)
			return
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		next.Stale = append(next.Stale, s.waiting.Stale...)
	}
	if s.waitingSince.IsZero() && next.CopyOf == nil && !next.forked && next.Class == "" {
		s.waitingSince = time.Now()
	}
	s.waiting = next
	if s.cutOff {
		s.settle(next.Position)
	}
	if s.idle != nil {
		select {
		case <-s.idle:
		default:
			return
		}
	}
	s.idle = make(chan struct{})
	go s.send()
}

// Release makes a racer's last save the job's own.
func (s *Saver) Release() {
	if s.Races && s.held != nil {
		s.Races = false
		s.Offer(s.held)
	}
}

// next returns the save to send: a newer one if there is one, or else unsent.
// With nil the sender must end.
func (s *Saver) next(unsent *Save) *Save {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		unsent, s.waiting = s.waiting, nil
		s.sentSince, s.waitingSince = cmp.Or(s.sentSince, s.waitingSince), time.Time{}
	}
	if unsent == nil || s.ctx.Err() != nil {
		close(s.idle)
		return nil
	}
	s.serial++
	return unsent
}

func (s *Saver) send() {
	const mostFailures = 10 // of a save that the job does not wait for; the next may have better luck
	failures := 0
	var needMet func()
	needStores := func(needs bool) {
		if needs && needMet == nil && s.NeedsStores != nil {
			needMet = s.NeedsStores()
		} else if !needs && needMet != nil {
			needMet()
			needMet = nil
		}
	}
	defer needStores(false)
	for current := s.next(nil); current != nil; current = s.next(current) {
		if current.CopyOf == nil {
			if err := current.Sound(s.ctx); err != nil {
				s.Abort(err) // every later save holds the same work
				current = nil
				continue
			}
		}
		s.Spool.Drop(current.Stale)
		current.Stale = nil
		began := time.Now()
		var hopeless bool
		err := fault.Catch(func() (err error) { hopeless, err = s.try(current); return err })
		if errors.Is(err, crash.ErrPanic) {
			s.Abort(err)
			current = nil
			continue
		}
		awaited := current.CopyOf == nil && !current.forked && s.judge(current, err, hopeless, began)
		needStores(awaited)
		failures++
		switch {
		case err == nil && current.forked:
			s.Meter.NoteForked()
			current, failures = nil, 0
		case err == nil:
			s.Meter.NoteSave(current.Ran, outputs.SizeOf(current.State), true, current.Position > 0)
			s.Meter.NoteNeeds(current.Needs())
			if current.CopyOf == nil {
				s.Meter.NoteSerial(s.serial)
			}
			current, failures = nil, 0
		case hopeless, failures >= mostFailures && !awaited:
			slog.Warn("a checkpoint was not saved", "attempt", s.Binding.GetId(), "error", err)
			current, failures = nil, 0
		default:
			_ = dial.Pause(s.ctx, failures, s.lease()/4) // next sees the end of ctx
		}
	}
}

// try sends a save once. It is hopeless if no cache could ever take it.
func (s *Saver) try(current *Save) (hopeless bool, err error) {
	began, earlier := time.Now(), s.last
	s.last = nil
	p, err := current.pack(earlier, s.cutter)
	if errors.Is(err, local.ErrDamaged) {
		s.Abort(err) // no later save or result could be kept either
	}
	if err != nil {
		_, ours := errors.AsType[*os.PathError](err)
		return !ours || errors.Is(err, local.ErrDamaged), err
	}
	id, serial, capability := s.Binding.GetId(), s.serial, s.Binding.GetCheckpointCapability()
	if current.forked {
		id, capability = id.Forked(), s.Binding.GetRace().GetForkCapability()
	} else if v := current.CopyOf; v != nil {
		id, serial = &api.AttemptID{Task: id.GetTask(), Job: id.GetJob(), Piece: id.GetPiece(), Attempt: v.Attempt, Handout: id.GetHandout()}, v.Serial
	}
	if key := s.Binding.GetSaveKey(); key != nil {
		if p, err = checkpoint.Seal(key, id, p); err != nil {
			return true, err
		}
	}
	err = s.Keeper.Save(s.ctx, capability, id, serial, p)
	if errors.Is(err, parcel.ErrSource) {
		s.cutter.forget() // so the next try reads every file, and finds one that is damaged
		return false, err
	}
	if s.last = p.Manifest; err == nil && current.Class != "" && current.CopyOf == nil {
		s.mu.Lock()
		s.cost = Cost{added(earlier, s.last), time.Since(began)}
		s.mu.Unlock()
	}
	return errors.Is(err, checkpoint.ErrTooLarge), err
}

// added is the bytes of a save that the one before it, if any, lacked.
func added(before, now *parcel.Manifest) int64 {
	if before == nil {
		return now.Size
	}
	had, bytes := map[parcel.Hash]bool{}, now.Size
	for _, f := range before.Files {
		had[f.Hash] = true
	}
	for _, f := range now.Files {
		if had[f.Hash] {
			bytes -= f.Size
		}
	}
	return bytes
}

// judge decides, after a try at sending a save, whether the job must go on waiting for it.
// Caches that refuse may be restarting or full for a moment, so they get as long as silent ones.
func (s *Saver) judge(sent *Save, err error, hopeless bool, began time.Time) (awaited bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.failing = time.Time{}
	} else if s.failing.IsZero() {
		s.failing = began
	}
	if err != nil && !hopeless && !s.cutOff && time.Since(s.failing) < checkpoint.WaitLeases*s.lease() {
		return true
	}
	s.Meter.NoteUnsaved(err)
	s.cutOff, s.sentSince = err != nil, time.Time{}
	if s.cutOff && s.waiting != nil {
		sent = s.waiting
	}
	s.settle(sent.Position)
	return false
}

// Stored is the position of the newest save that is on a cache, or that the job need not wait for.
func (s *Saver) Stored() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.settled
}

// Forgo lets the job go past a position that will not be saved.
func (s *Saver) Forgo(position time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settle(position)
}

// settle needs s.mu.
func (s *Saver) settle(position time.Duration) {
	s.settled = max(s.settled, position)
	select {
	case s.News <- struct{}{}:
	default:
	}
}

func (s *Saver) lease() time.Duration { return api.Duration(s.Settings().GetLeaseS()) }

// Flush waits for the last save, until ctx ends and for at most a lease.
func (s *Saver) Flush(ctx context.Context) {
	if s.idle == nil {
		return
	}
	select {
	case <-s.idle:
	case <-ctx.Done():
	case <-time.After(s.lease()):
	}
}

// Stop returns once nothing is being sent.
func (s *Saver) Stop() {
	s.cancel()
	if s.idle != nil {
		<-s.idle
	}
}

// A finished step is a save only once a cache has it. The next step starts at once, so that a prompt save costs nothing,
// but work goes on for only a grace past the end of the oldest step that is not stored. A reclaim then costs
// at most one step and that grace, however slow the caches are.

// gracesPerLease makes that grace 7.5 s by default, which outlasts passing over a silent cache.
const gracesPerLease = 8

// Due is when the program must stop unless a save has been stored. It is zero if none is awaited,
// and for a program that saves its own state, whose pace sees to that.
func (s *Saver) Due() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	since := cmp.Or(s.sentSince, s.waitingSince)
	if since.IsZero() || s.cutOff || s.Binding.GetProgram().GetCheckpoint() != "" {
		return time.Time{}
	}
	return since.Add(s.lease() / gracesPerLease)
}

// Keeper keeps progress away from this machine, as checkpoint.Client does.
type Keeper interface {
	Warm(ctx context.Context, id *api.AttemptID)
	Save(ctx context.Context, capability string, id *api.AttemptID, serial uint64, p *parcel.Parcel) error
	Load(ctx context.Context, capability string, id *api.AttemptID, resume []*api.Resume, dir string) (*checkpoint.Loaded, error)
}
