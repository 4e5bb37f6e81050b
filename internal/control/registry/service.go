package registry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/turn"
)

// SessionLife is how long a pilot's session lasts. It is renewed well before that, and outlives any likely control outage.
const SessionLife = 24 * time.Hour

const maxHold = time.Minute

// A Service answers the Grid and Admin services on the leader.
type Service struct {
	machine *Machine
	log     *replica.Replica
	queue   *queue.Queue

	// MayRemoveStore, if set, must agree before a store is removed. Its errors are Connect errors.
	MayRemoveStore func(ctx context.Context, name string) error
	// MayRemoveOrigin, if set, must agree before an origin is removed.
	MayRemoveOrigin func(ctx context.Context, nodes []*api.NodeState, name string) error

	// OldKeyUsers, if set, names the pilots and factories that need a key before the given one. Its errors are Connect errors.
	OldKeyUsers func(ctx context.Context, newest uint32, distrusted []string) ([]string, error)
	// Drained, if set, returns once the dispatcher follows what is logged of a site. Its errors are Connect errors.
	Drained func(ctx context.Context, site string) error
	// Logger, if set, hears of each act.
	Logger *slog.Logger

	changing turn.Lock // one change to the state at a time

	mu        sync.Mutex
	heard     map[string]report
	displaced map[string]report        // the last from a process whose name another has taken
	entered   map[string]time.Time     // when a pilot of each site last asked for a session
	gateways  map[gatewayKey]time.Time // likewise
}

// report is a server's last word to this member.
type report struct {
	at     time.Time
	status *api.NodeStatus
}

// NewService serves the machine, which must be registered with log under Tag.
func NewService(machine *Machine, log *replica.Replica, q *queue.Queue) *Service {
	return &Service{machine: machine, log: log, queue: q, heard: map[string]report{}, displaced: map[string]report{}, entered: map[string]time.Time{},
		gateways: map[gatewayKey]time.Time{}}
}

// Servers are the roles that may call Join and Watch.
func Servers() []api.Role {
	return []api.Role{api.Role_ROLE_MATCHMAKER, api.Role_ROLE_RELAY, api.Role_ROLE_CACHE, api.Role_ROLE_SITE_CACHE, api.Role_ROLE_ORIGIN, api.Role_ROLE_STORE}
}

func unavailable(err error) error { return connect.NewError(connect.CodeUnavailable, err) }

// latest returns a state that includes every acknowledged change, and checks the caller against it.
func (s *Service) latest(ctx context.Context) (*State, error) {
	if err := s.log.Barrier(ctx); err != nil {
		return nil, unavailable(err)
	}
	state := s.machine.State()
	if caller := auth.Caller(ctx); state.Directory.Refuses(caller) {
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("an admin has removed or replaced %s", caller.GetName()))
	}
	if fence := fenceOf(ctx); fence != 0 && (fence < state.lastFenced() || fence > state.Directory.GetEpoch()) {
		return nil, connect.NewError(connect.CodeAborted, errors.New("the grid has changed since this request was made"))
	}
	return state, nil
}

// change logs what edit does to a copy of the state, if anything. An error from edit is the caller's mistake.
func (s *Service) change(ctx context.Context, edit func(*State) error) (*State, error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.changeLocked(ctx, edit)
}

// changeLocked is change for a caller that holds s.changing.
func (s *Service) changeLocked(ctx context.Context, edit func(*State) error) (*State, error) {
	old, err := s.latest(ctx)
	if err != nil {
		return nil, err
	}
	next := proto.CloneOf(old)
	next.Act = nil
	next.mend()
	next.dateKey(s.log.Now())
	if err := edit(next); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if err := s.listRetiredSiteTokens(next); err != nil {
		return nil, unavailable(err)
	}
	act := next.Act
	if next.Act = old.Act; proto.Equal(old, next) {
		if act = nil; fenceOf(ctx) == 0 { // with a fence even such a request must outdate the earlier ones
			return old, nil
		}
	}
	next.Act = act
	next.Directory.Epoch++
	next.Directory.DenialsMac = next.denialsMAC(next.Directory)
	cmd, err := next.Command()
	if err != nil {
		return nil, err
	}
	result, err := s.log.Propose(ctx, cmd.Tag, cmd.Data)
	if refused, _ := result.(error); err != nil || refused != nil {
		return nil, unavailable(errors.Join(err, refused))
	}
	s.announce(act)
	return next, nil
}

// Join implements api.GridHandler.
func (s *Service) Join(ctx context.Context, req *api.JoinRequest) (*api.Grant, error) {
	caller, members := auth.Caller(ctx), s.log.Status().Members
	if !req.Proves { // it exits at this answer
		return nil, connect.NewError(connect.CodePermissionDenied, api.TooOld("this server"))
	}
	for _, m := range members { // admitting the caller would revoke that member's token
		if m.Name == caller.GetName() && m.Healthy && m.Address != req.Address && s.machine.State().NodeTokens[m.Name] != caller.GetId() {
			return nil, unavailable(fmt.Errorf("matchmaker %s is running at %s", m.Name, m.Address))
		}
	}
	if req.Fallback {
		if err := s.checkVacant(ctx, caller.GetName(), req.Address); err != nil {
			return nil, err
		}
	}
	state, err := s.change(ctx, func(next *State) error {
		if req.Fallback {
			if err := s.checkNotSuperseded(next, caller, req.Address); err != nil {
				return err
			}
		}
		if err := next.Admit(caller, req); err != nil {
			return err
		}
		next.recall(req.Denials, members)
		return s.replaceRetiredKeys(next)
	})
	if errors.Is(err, errNotMade) { // which ends a store that is already serving too
		return nil, connect.NewError(connect.CodePermissionDenied, errors.Unwrap(err))
	} else if err != nil {
		return nil, err
	}
	grant, err := state.Grant(caller, req)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return grant, nil
}

// checkVacant refuses a name whose server still reports from another address.
func (s *Service) checkVacant(ctx context.Context, name, address string) error {
	d, asked := s.machine.State().Directory, time.Now()
	holder := d.Node(name)
	if holder == nil || holder.Address == address {
		return nil
	}
	reports := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.heard[name].at.After(asked)
	}
	if err := s.awaitNone(ctx, func(*api.NodeState) bool { return !reports() && time.Since(asked) < Silence(d) }); err != nil {
		return unavailable(err)
	}
	if reports() {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("another %s is running at %s", name, holder.Address))
	}
	return nil
}

// Watch implements api.GridHandler.
func (s *Service) Watch(ctx context.Context, req *api.WatchRequest) (*api.WatchResponse, error) {
	changed := s.machine.current.Load().changed
	state, err := s.latest(ctx)
	if err != nil {
		return nil, err
	}
	name := auth.Caller(ctx).Name
	if state.Directory.Node(name) == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s has not joined", name))
	}
	if api.IsTooOld(req.GetStatus().GetVersion()) { // it exits at this answer
		return nil, connect.NewError(connect.CodePermissionDenied, api.TooOld("this server"))
	}
	s.mu.Lock()
	if s.heard[name] = (report{time.Now(), req.Status}); req.Status.GetDisplaced() != "" {
		s.displaced[name] = s.heard[name]
	}
	s.mu.Unlock()
	if state.needsMending() || state.keyUndated() || state.misjudges(name, req.Status) || state.outgrewReprieve(name, req.Status) {
		learn := func(next *State) error {
			next.learn(name, req.Status)
			next.endReprieve(name, req.Status)
			return nil
		}
		if state, err = s.change(ctx, learn); err != nil {
			return nil, err
		}
	}
	// The caller's epoch is the higher one only after a restore, and then the leader's stands all the same.
	if req.Epoch != state.Directory.Epoch {
		return &api.WatchResponse{Directory: state.directoryFor(auth.Caller(ctx).Role)}, nil
	}
	select {
	case <-changed:
		return &api.WatchResponse{Directory: s.machine.State().directoryFor(auth.Caller(ctx).Role)}, nil
	case <-time.After(min(api.Duration(req.HoldS), maxHold)):
	case <-ctx.Done():
	}
	return &api.WatchResponse{Proves: true}, nil
}

// Enter implements api.GridHandler.
func (s *Service) Enter(ctx context.Context, req *api.EnterRequest) (*api.EnterResponse, error) {
	current, caller := s.machine.current.Load(), auth.Caller(ctx)
	state := current.state
	site := state.Directory.Site(caller.Site)
	if site == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("site %s is not part of the grid", caller.Site))
	}
	if !req.AllCaches {
		return nil, connect.NewError(connect.CodeFailedPrecondition, api.TooOld("this pilot"))
	}
	if err := checkName(req.Pilot); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("pilot: %w", err))
	}
	s.mu.Lock()
	if s.entered[site.Name] = time.Now(); req.AllRelays {
		s.gateways[gatewayKey{site.Name, caller.Id, caller.KeyId}] = time.Now()
	}
	s.mu.Unlock()
	session := current.keys().Sign(auth.Relay, &api.Claims{
		Role: api.Role_ROLE_PILOT, Name: req.Pilot, Site: site.Name, Region: site.Region,
		OnlyUser: caller.OnlyUser, Id: caller.Id, KeyId: caller.KeyId, EndsMs: caller.ExpiresMs, ExpiresMs: s.log.Now().Add(SessionLife).UnixMilli(),
	})
	d := state.Directory.ForPilots(site.Region)
	if req.AllRelays {
		d.Nodes = append(d.Nodes, slices.DeleteFunc(state.Directory.Servers(api.Role_ROLE_RELAY, ""), func(n *api.Node) bool { return n.Region == site.Region })...)
	}
	return &api.EnterResponse{Session: session, Site: site.Name, Region: site.Region, Directory: d}, nil
}

// Silence is how long a server may go unheard before it counts as down.
func Silence(d *api.Directory) time.Duration { return 3*time.Second + 2*node.StatusInterval(d) }

// Nodes lists every server with what it last said of itself.
func (s *Service) Nodes() []*api.NodeState {
	d := s.machine.State().Directory
	s.mu.Lock()
	defer s.mu.Unlock()
	states := make([]*api.NodeState, len(d.GetNodes()))
	for i, n := range d.GetNodes() {
		r := s.heard[n.Name]
		states[i] = &api.NodeState{Node: n, Up: time.Since(r.at) < Silence(d), Status: r.status}
		if other := s.displaced[n.Name]; time.Since(other.at) < Silence(d) && r.status != nil && r.status.GetDisplaced() == "" { // the two report in turn
			states[i].Status = proto.CloneOf(r.status)
			proto.Merge(states[i].Status, &api.NodeStatus{Displaced: other.status.GetDisplaced(), Problems: []string{other.status.GetDisplaced()}})
		}
	}
	return states
}

// AwaitReports waits until every server has reported to this member, or has had the time to since it began to lead.
func (s *Service) AwaitReports(ctx context.Context, leadingSince time.Time) error {
	silence := Silence(s.machine.State().Directory)
	return s.awaitNone(ctx, func(n *api.NodeState) bool { return !n.Up && time.Since(leadingSince) < silence })
}
