package inputs

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// streamed shows inputs as URLs, and fetches only what is read.
type streamed struct {
	none
	session *stream.Session
	source  *viewing
	views   map[int]*api.Input
	reading *reads // nil unless a program may read
}

func openStreamed(cfg Config) (*streamed, error) {
	source := &viewing{Meter: cfg.Meter, cfg: &cfg}
	if !cfg.Private {
		source.kept = &local.Rereader{Store: cfg.Store, Keeps: cfg.Binding.GetKeepBlocks(), Spared: cfg.Meter.NoteRead}
	}
	session, err := cfg.Streams.Open(cfg.files, int(cfg.Binding.GetPiece().GetFirstInput())*cfg.Plan.Width(), source)
	if err != nil {
		return nil, err
	}
	session.Whole, session.Touched = cfg.Binding.GetProgram().GetWholeReads(), source.touched
	session.Prompt = cfg.Binding.GetProgram().StreamsUnasked()
	movable := cfg.Movable && !cfg.Mounted
	if movable {
		err = session.TakeAddress(cfg.Address)
	}
	if err == nil && cfg.Binding.GetProgram().Streaming() == api.StreamAs_STREAM_AS_ROOT {
		err = session.ServeRoot()
	} else if err == nil && movable {
		session.ServeHTTPAtAddress()
	}
	if err != nil {
		session.Close()
		return nil, err
	}
	return &streamed{session: session, source: source, views: map[int]*api.Input{}}, nil
}

// reads is the streamed reads of one start of the program, or of all that a program that stays up does for an attempt.
type reads struct {
	end   func()
	began time.Time
	left  error // see Left

	mu   sync.Mutex
	err  error       // of the first that did not get its bytes
	told func(error) // nil between steps
	// scoutUntil is how long a run that has given a read up goes on. Its work is lost, but it shows what else must be warmed.
	scoutUntil time.Time
}

func (r *reads) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = err
	}
	if errors.Is(err, stream.ErrGaveUp) {
		// As long again as it has run, so that each run gets twice as far.
		r.scoutUntil = time.Now().Add(min(max(time.Since(r.began), time.Second), 10*time.Minute))
	} else if r.told != nil {
		r.told(err)
	}
}

func (r *reads) tell(told func(error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.told = told
}

func (in *streamed) Await(_ context.Context, box *sandbox.Sandbox, _ int) error {
	in.session.Events = box.Counts
	return nil
}

func (in *streamed) Show(_ context.Context, i int, v *rootfile.View) error {
	if v == nil {
		in.session.Replace(i, nil)
		return nil
	}
	if in.views[i] == nil {
		in.views[i] = in.source.add(i, v)
	}
	in.session.Replace(i, in.views[i])
	return nil
}

func (in *streamed) Name(i int) string { return in.session.URL(i) }

func (in *streamed) Address() string { return in.session.Address() }

func (in *streamed) Greeting(local, peer string, sent, read int64) ([]byte, error) {
	return in.session.Greeting(local, peer, sent, read)
}

func (in *streamed) Begin(failed func(error)) (untold func()) {
	if in.reading == nil {
		in.reading = &reads{began: time.Now()}
		in.reading.end = in.session.Begin(in.reading.fail)
	}
	r := in.reading
	r.tell(failed)
	return func() { r.tell(nil) }
}

func (in *streamed) End() {
	if in.reading != nil {
		in.reading.end()
		in.reading = nil
	}
}

func (in *streamed) Failure() error {
	if in.reading == nil {
		return nil
	}
	in.reading.mu.Lock()
	defer in.reading.mu.Unlock()
	return in.reading.err
}

func (in *streamed) Scouting() bool {
	if in.reading == nil {
		return false
	}
	in.reading.mu.Lock()
	defer in.reading.mu.Unlock()
	return time.Now().Before(in.reading.scoutUntil)
}

func (in *streamed) StopAt(t time.Time) bool { return in.session.StopAt(t) }

func (in *streamed) Settle(ctx context.Context) {
	if in.reading == nil {
		return
	}
	err := in.session.Settle(ctx)
	if errors.Is(err, stream.ErrGaveUp) {
		in.reading.fail(err)
	}
	in.reading.left = blameLeaving(err)
}

func (in *streamed) Left() error {
	if in.reading == nil {
		return nil
	}
	return in.reading.left
}

// blameLeaving is nil unless err tells of a read that the program left of its own accord.
func blameLeaving(err error) error {
	if left, ok := errors.AsType[stream.LeftError](err); ok {
		return fault.Blame("%v, and either one of its processes has timed out or the task has --whole-reads", left)
	}
	return nil
}

func (in *streamed) Doubts() func() (bool, error) {
	doubts := in.session.Doubts()
	return func() (bool, error) {
		cleared, err := doubts.Cleared()
		return cleared, cmp.Or(blameLeaving(err), err)
	}
}

// Close ends the attempt's URLs. A program that stays up may still be reading ahead, and some abort
// on an error, so it keeps them until the end of the next attempt that it serves.
func (in *streamed) Close(linger func(end func())) { in.close(linger, func() {}) }

func (in *streamed) close(linger func(end func()), then func()) {
	end := func() {
		in.End()
		in.session.Close()
		then()
	}
	if linger != nil {
		linger(end)
	} else {
		end()
	}
}
