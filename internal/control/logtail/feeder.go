package logtail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/tail"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
)

const (
	// keeperLag is how long a keeper waits to hear how far the log is committed, if no entries bring that.
	keeperLag = 100 * time.Millisecond
	// heartbeat finds out that an idle store has dropped its copy, or been claimed by others.
	heartbeat = time.Second
)

func tailClient(transport http.RoundTripper, address string, token func() string) api.TailClient {
	return api.NewTailClient(dial.WithToken(transport, token), "https://"+address,
		connect.WithReadMaxBytes(tail.MaxMessage), connect.WithAcceptCompression("gzip", nil, nil))
}

// A feeder keeps one store claimed, and sends it the log when the office says so.
type feeder struct {
	*Service
	office                  *office
	name                    string
	sealer                  sealer
	looks, appends, rebases api.TailClient

	// A state may take minutes, so it goes on through a stall that breaks the call for entries.
	wanted  chan struct{}
	sent    chan sentState
	sending bool // from wanted until sent
}

type sentState struct {
	base *api.TailPoint
	err  error
}

func newFeeder(s *Service, o *office, store *api.Node, key sealer) *feeder {
	token := func() string { return s.Node.Token(auth.Store) }
	pass := func() string {
		text, _ := s.Registry.State().Authority().Pass() // Lead has made one
		return text
	}
	return &feeder{
		wanted: make(chan struct{}, 1), sent: make(chan sentState, 1),
		Service: s, office: o, name: store.Name, sealer: key, looks: tailClient(s.entries, store.Address, pass),
		appends: tailClient(s.entries, store.Address, token), rebases: tailClient(s.states, store.Address, token),
	}
}

func (f *feeder) sendStates(ctx context.Context) {
	for {
		select {
		case <-f.wanted:
			base, err := f.sendState(ctx)
			f.sent <- sentState{base, err}
		case <-ctx.Done():
			return
		}
	}
}

func (f *feeder) run(ctx context.Context) {
	var states sync.WaitGroup
	defer states.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // for a panic
	states.Go(func() { f.sendStates(ctx) })
	for failures := 1; ; failures++ {
		began := time.Now()
		err := f.follow(ctx)
		if ctx.Err() != nil {
			return
		}
		f.update(f.office, func() { f.office.lost(f.name, err) })
		if time.Since(began) > heartbeat {
			failures = 0
		}
		if dial.Pause(ctx, failures, 250*time.Millisecond) != nil {
			return
		}
	}
}

// follow returns why the store could not be claimed, or is so no longer.
func (f *feeder) follow(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stuck := liveness.Watch(cancel, liveness.Limit{After: liveness.StuckAfter * liveness.Patience(f.Node.Directory().Lease()), Err: liveness.ErrSilent})
	defer func() { stuck.Stop(); err = cmp.Or(stuck.Err(), err) }()
	standing, err := f.look(ctx)
	if err != nil {
		return err
	}
	stuck.Pause()
	if err := f.until(ctx, f.office.mayClaim); err != nil {
		return err
	}
	if err := f.Recall(ctx, standing.Denials); err != nil {
		return err
	}
	standing.Denials = nil
	stuck.Resume()
	calls, ctx := errgroup.WithContext(ctx)
	stream, err := f.appends.Follow(ctx)
	if err != nil {
		return err
	}
	defer stream.CloseResponse()                                             //nolint:errcheck // Receive has said why it ended
	defer context.AfterFunc(ctx, func() { _ = stream.CloseRequest() })()     // or a Receive outlasts ctx
	_ = stream.Send(&api.TailAppend{Leader: f.office.self, Claim: standing}) // Receive says why it failed
	// A store on an old disk has forgotten any later leader's claim. So this one counts on it, and vouches for it, only once it knows that there is none.
	if err := f.Log.Barrier(ctx); err != nil {
		return err
	}
	if _, err := f.Log.Committed(f.office.self.Term); err != nil {
		return err
	}
	if _, err := stream.Receive(); err != nil {
		return err
	}
	after := f.office.resume(standing, f.Log.Holds)
	f.update(f.office, func() { f.office.claimed(f.name, after != nil) })

	var wantsState atomic.Bool
	pace := &lag{passed: 1} // the claim
	calls.Go(func() error {
		for {
			ack, err := stream.Receive()
			if err != nil {
				return err
			}
			if stuck.Heard(); ack.Held > 0 {
				f.Log.Keep(f.name, ack.Held)
			}
			pace.acked.Store(ack.Appends)
			wantsState.Store(ack.WantsState)
			f.acked(f.office, f.name, ack)
		}
	})
	calls.Go(func() error { return f.send(ctx, stream, after, standing.Life, &wantsState, pace) })
	return calls.Wait()
}

func lookAt(ctx context.Context, store api.TailClient, name string, denials bool) (*api.TailStanding, error) {
	standing, err := store.Look(ctx, &api.TailRequest{Denials: denials})
	if err == nil && standing.Name != name {
		return nil, fmt.Errorf("%s answers at its address", standing.Name)
	}
	return standing, err
}

// look returns the store's standing, if it has nothing against this leader.
func (f *feeder) look(ctx context.Context) (*api.TailStanding, error) {
	asked := time.Now()
	standing, err := lookAt(ctx, f.looks, f.name, f.Machine.Ledger().GetSuccession() != nil)
	if err != nil {
		return nil, err
	}
	committed, err := f.Log.Committed(f.office.self.Term)
	if err != nil {
		return nil, err
	}
	doubted := false
	f.update(f.office, func() {
		doubted, err = f.office.doubted, f.office.judge(f.name, standing, committed, asked.UnixMilli())
	})
	// The store may only have heard a later leader, of whom this one has yet to hear.
	if errors.Is(err, errOtherHistory) && doubted && f.Log.Barrier(ctx) == nil && f.Log.Mark().Term == f.office.self.Term {
		f.Log.Outdate(fmt.Sprintf("store %s has seen a later one", f.name))
	}
	return standing, err
}

// send passes on the log after an entry, or begins with the state if that is nil.
func (f *feeder) send(ctx context.Context, stream *connect.BidiStreamForClientSimple[api.TailAppend, api.TailAck], after *api.TailPoint, life uint64, wantsState *atomic.Bool, pace *lag) error {
	var told, vouched uint64
	var sent, rebasedAt time.Time
	ticker := time.NewTicker(review)
	defer ticker.Stop()
	for wasKeeper := false; ; {
		grown := f.Log.Grown()
		f.mu.Lock()
		keeps, inOffice := f.office.keeps(f.name), f.office.inOffice()
		f.mu.Unlock()
		// Acknowledgements from before the last state may still ask for one.
		if keeps && !f.sending && (after == nil || wantsState.Load() && time.Since(rebasedAt) > heartbeat) {
			f.sending = true
			f.wanted <- struct{}{}
		}
		m, err := f.next(keeps, after)
		if errors.Is(err, replica.ErrCompacted) {
			after = nil
			continue
		} else if err != nil {
			return err
		}
		wait := heartbeat
		if !inOffice { // a committed point would set the store against any other history
			m.Committed = nil
		} else if m.Vouches = life; life != vouched {
			wait = 0
		} else if m.Committed.Index > told && keeps {
			wait = keeperLag
		}
		if keeper := m.After != nil; len(m.Entries) > 0 || keeper != wasKeeper || time.Since(sent) >= wait {
			pace.sent(time.Now())
			if err := stream.Send(m); err != nil {
				<-ctx.Done() // Receive says why
			}
			told, vouched, sent, wasKeeper = m.Committed.GetIndex(), m.Vouches, time.Now(), keeper
		}
		if n := len(m.Entries); n > 0 && ctx.Err() == nil {
			after = after.At(m.Entries[n-1].Term, after.Index+uint64(n))
			grown = alreadyGrown()
		} else if m.After == nil {
			grown = nil
		}
		select {
		case <-grown:
		case <-ticker.C:
			if pace.look(time.Now()) {
				f.update(f.office, func() { f.office.lags(f.name, pace.lagging) })
			}
		case state := <-f.sent:
			if f.sending, rebasedAt = false, time.Now(); state.err != nil {
				return fmt.Errorf("send the state: %w", state.err)
			} else if state.base.Compare(after) > 0 {
				after = state.base
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func alreadyGrown() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}

// next makes a message with the entries that follow after, if the store is to have any. Only committed ones are sent,
// so that a matchmaker which lacks what a store has must have an old disk, or be in a minority.
func (f *feeder) next(keeps bool, after *api.TailPoint) (*api.TailAppend, error) {
	self := f.office.self
	committed, err := f.Log.Committed(self.Term)
	m := &api.TailAppend{Leader: self, Committed: f.office.committed(committed)}
	if err != nil || !keeps || after == nil {
		return m, err
	}
	entries, err := f.Log.After(self.Term, after.Index, committed)
	if err != nil {
		return nil, err
	}
	m.After = after
	for _, e := range entries {
		plain, err := proto.Marshal(e)
		if err != nil {
			return nil, err
		}
		m.Entries = append(m.Entries, &api.TailEntry{Term: e.GetTerm(), Sealed: f.sealer.seal(plain, self.At(e.GetTerm(), e.GetIndex()), 0)})
	}
	return m, nil
}
