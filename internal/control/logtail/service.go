package logtail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/tail"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

const (
	// silence is how long a store may ignore pings.
	silence = 3 * dial.MatchmakerSilence
	// longestWait bounds an answer's wait for stores that are at work, so that its caller learns what for.
	longestWait = 10 * time.Second
	// review is how often the leader looks at what changes by itself: the directory and the ledger.
	review = 50 * time.Millisecond
)

const crampedText = "the stores have too little room for the queue to grow: remove outputs with `tess rm`, or add stores"

var (
	errSlow    = errors.New("the matchmakers confirm nothing until the stores have a copy, and those are behind")
	errUnheard = errors.New("the restored matchmakers have yet to hear from the stores who has been shut out since the backup")
)

// Config names the parts of the matchmaker that a Service uses.
type Config struct {
	Node     *node.Node
	Log      *replica.Replica
	Machine  *Machine
	Registry *registry.Machine
	Spread   *Spread
	// Recall is registry.Service's.
	Recall func(context.Context, *api.Directory) error
}

// A Service sends the log to the stores while Lead runs, and tells what they have.
type Service struct {
	Config
	// States have connections of their own, so that entries do not wait behind them.
	entries, states *http.Transport

	mu      sync.Mutex
	office  *office        // nil unless this member leads
	told    *replica.Still // the newest state that an Await has let out under this office
	changed chan struct{}  // closed and replaced when the office has anything new to say
}

// New returns a Service, which the caller closes.
func New(cfg Config) *Service {
	dial := func(silence time.Duration) *http.Transport {
		return cfg.Node.Dialer.Control(api.Role_ROLE_STORE, silence)
	}
	return &Service{Config: cfg, entries: dial(silence), states: dial(tail.RebaseSilence), changed: make(chan struct{})}
}

// Close ends the connections.
func (s *Service) Close() {
	s.entries.CloseIdleConnections()
	s.states.CloseIdleConnections()
}

// Transport is what entries travel on. A member that keeps it connected needs no handshakes when it comes to lead.
func (s *Service) Transport() http.RoundTripper { return s.entries }

// update runs fn on an office, and wakes those that wait for it.
func (s *Service) update(o *office, fn func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ledger := s.Machine.Ledger(); ledger != o.ledger {
		o.take(ledger)
	}
	fn()
	o.advance()
	s.wake()
}

// acked is update for what happens with every entry, and matters to others only if more may be told.
func (s *Service) acked(o *office, store string, ack *api.TailAck) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o.acked(store, ack)
	if before := o.held; o.advance() > before {
		s.wake()
	}
}

func (s *Service) wake() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// until waits for a condition, which is tested under the lock.
func (s *Service) until(ctx context.Context, holds func() bool) error {
	for {
		s.mu.Lock()
		done, changed := holds(), s.changed
		s.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Await returns once the stores have all that the caller can have read from the machines so far. After an error, none of that may be told.
func (s *Service) Await(ctx context.Context) error {
	state, err := s.Log.Still()
	if err != nil {
		return err
	}
	defer func() { state.Release() }()
	ctx, cancel := context.WithTimeoutCause(ctx, longestWait, errSlow)
	defer cancel()
	waited := s.until(ctx, func() bool {
		if o := s.office; o == nil || o.self.Term != state.Term {
			_, err = s.Log.Committed(state.Term)
			return err != nil
		} else if o.held >= state.Committed {
			if s.told == nil || s.told.Serial < state.Serial {
				s.told, state = state, s.told
			}
			return true
		}
		err = s.office.stalled()
		return err != nil
	})
	return errors.Join(waited, err)
}

// Told returns a state that the stores have, and that reflects all that this leader has let out. The caller releases it.
// It is nil if nothing has been let out, or if a store knows of other matchmakers, who may have told more.
func (s *Service) Told() *replica.Still {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.told == nil || s.office.troubles(objects) != "" {
		return nil
	}
	return s.told.Hold()
}

// Stalled says why nothing that is logged now could be told, if that is known.
func (s *Service) Stalled() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.office
	if o == nil || o.stalled() == nil {
		if s.Machine.Ledger().GetSuccession().GetMadeMs() != 0 {
			return errUnheard
		}
		return nil
	}
	if committed, err := s.Log.Committed(o.self.Term); err != nil || o.held >= committed {
		return nil
	}
	return o.stalled()
}

// Replaced returns an error if this leader knows that a restore has put other matchmakers in its place.
func (s *Service) Replaced() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.office == nil || !s.office.replaced() {
		return nil
	}
	return s.office.stalled()
}

// Unkept reports whether the stores could not keep a new entry, though they may have all so far.
func (s *Service) Unkept() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.office != nil && s.office.stalled() != nil
}

// Stuck reports whether entries wait for stores whose calls have failed, though those may take each new claim.
func (s *Service) Stuck() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.office
	if o == nil || o.suffice(func(s *store) bool { return !s.broke }) {
		return false
	}
	committed, err := s.Log.Committed(o.self.Term)
	return err == nil && o.held < committed
}

// Room refuses new work while the stores have little room for the log. With none, not even a removal of outputs could be confirmed.
func (s *Service) Room() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := s.office; o != nil && o.cramped() {
		return record.Refuse(record.ErrFull, crampedText)
	}
	return nil
}

// Problems lists what `tess grid` is to say. behind is that too few stores have the log, which passes by itself if they are up.
func (s *Service) Problems() (problems []string, behind string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.office
	if o == nil || len(o.stores) == 0 { // the matchmakers of a new grid are checked before any store joins
		return nil, ""
	}
	if err := o.stalled(); err != nil {
		return []string{err.Error()}, ""
	}
	if objections := o.troubles(objects); objections != "" {
		problems = []string{fmt.Sprintf("%s. If these matchmakers are the right ones, stop such a store and delete %q and %q in its folder",
			objections, tail.Folder, node.HistoryFile)}
	}
	if o.cramped() {
		problems = append(problems, crampedText)
	}
	if o.small && o.spread() < s.Spread.wanted.Load() && o.troubles(failed) != "" {
		problems = append(problems, growthText)
	}
	if o.count(func(s *store) bool { return s.chosen && s.held < max(1, s.lookedAt) }) > 0 || o.count(func(s *store) bool { return s.chosen }) < min(keepers, len(o.stores)) {
		behind = "not all the stores that should keep the matchmakers' log have it so far"
	}
	if !o.keeping() {
		behind = "fewer than two stores have the matchmakers' log so far"
	}
	if why := o.troubles(failed); why != "" && behind != "" {
		behind += ": " + why
	}
	return problems, behind
}

// DeclareLost returns once a store is off the roster, unless it was only to be vouched for. Only the leader can.
func (s *Service) DeclareLost(ctx context.Context, name string) (vouched bool, _ error) {
	s.mu.Lock()
	o, err := s.office, replica.ErrNotLeader
	if o != nil {
		vouched = o.awaitsVouching(o.store(name))
		err = o.declareLost(name)
		o.noteProof()
		s.wake()
	}
	s.mu.Unlock()
	if err != nil {
		return false, err
	}
	return vouched, cmp.Or(s.until(ctx, func() bool {
		if s.office != o {
			err = replica.ErrUnknownOutcome
		}
		return err != nil || !o.store(name).declaredLost
	}), err)
}

// Mark returns the newest confirmed point, or nil if this leader has confirmed nothing.
func (s *Service) Mark() *api.Mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.office
	if o == nil || o.held < o.began {
		return nil
	}
	return &api.Mark{Group: o.self.Group, Term: o.self.Term, Index: o.held, Run: o.self.Run}
}

// Lead serves until ctx, which must end with this member's leadership, does.
func (s *Service) Lead(ctx context.Context) {
	mark := s.Log.Mark()
	reign := &Reign{Term: mark.Term, Run: mark.Run, Index: s.Log.FirstAfter(s.Machine.Ledger().lastTerm())}
	begun := s.Machine.Ledger().lastTerm() == mark.Term // if this follows a panic
	if !begun && s.propose(ctx, &Command{Kind: &Command_Begin{reign}}) != nil {
		return
	}
	state, ledger := s.Registry.State(), s.Machine.Ledger()
	if _, err := state.Authority().Pass(); err != nil {
		s.Node.Log.Error("cannot send the log to the stores", "error", err)
		return
	}
	o := newOffice(&api.TailPoint{Epoch: ledger.Epoch, Group: mark.Group, Term: mark.Term, Run: mark.Run}, ledger, s.Log.Small())
	o.began = s.Log.Mark().Index
	var sessions sync.WaitGroup
	defer sessions.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // for a panic
	defer s.update(o, func() {
		s.told.Release()
		s.Spread.held.Store(0)
		s.office, s.told = nil, nil
	})
	type route struct{ name, address string }
	stops := map[route]context.CancelFunc{}
	var listed *api.Directory
	var roster *Roster
	for ticker := time.NewTicker(review); ; {
		var next *Command
		state := s.Registry.State()
		d := state.GetDirectory()
		committed, err := s.Log.Committed(mark.Term) // after d, so that it covers that
		if err != nil {
			return
		}
		s.update(o, func() {
			s.office = o
			if small := s.Log.FewVoters(); d != listed || small != o.small || roster != o.ledger.GetRoster() {
				o.small, roster = small, o.ledger.GetRoster()
				o.list(d.Servers(api.Role_ROLE_STORE, ""), committed)
			}
			o.doubted = o.doubted && s.Log.Small()
			o.marksLost = state.AllReported(queue.Mended)
			o.mixed = !o.marksLost
			if s.Spread.held.Store(o.spread()); o.small {
				o.spreadTo(s.Spread.wanted.Load())
			}
			if o.maySucceed() {
				next = &Command{Kind: &Command_Succeeded{true}}
			} else {
				next = o.enrol()
			}
		})
		if d != listed {
			listed = d
			for to, stop := range stops {
				if d.Node(to.name).GetAddress() != to.address {
					stop()
					delete(stops, to)
				}
			}
			for _, n := range d.Servers(api.Role_ROLE_STORE, "") {
				if to := (route{n.Name, n.Address}); stops[to] == nil {
					var running context.Context
					running, stops[to] = context.WithCancel(ctx)
					sessions.Go(func() {
						crash.Loop(running, func(ctx context.Context) { newFeeder(s, o, n, state.GetCaKey()).run(ctx) })
					})
				}
			}
		}
		if next != nil && s.propose(ctx, next) == nil {
			continue
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// propose fails only when ctx has ended.
func (s *Service) propose(ctx context.Context, c *Command) error {
	cmd := c.logged()
	for failures := 1; ; failures++ {
		if _, err := s.Log.Propose(ctx, cmd.Tag, cmd.Data); err == nil {
			return nil
		}
		if err := dial.Pause(ctx, failures, time.Second); err != nil {
			return err
		}
	}
}
