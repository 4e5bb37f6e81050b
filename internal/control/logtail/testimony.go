package logtail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/core"
)

// testimonyWait is how long a store that may not be needed holds an election up.
const testimonyWait = 2 * time.Second

var (
	errNoRoster = errors.New("this log is from before release 0.9, and does not say which stores count")
	errTwins    = errors.New("these stores of one site have restarted since the last leader, and may have forgotten what they alone confirmed")
	// Only a log that has the stores' last entry is sure to name all that could have confirmed the next.
	errLacksEntries = errors.New("the stores know of entries that this disk lacks. If no other disk has them, restore a backup")
)

// testimony says how far the log is committed, if the stores that have been heard must know of every confirmed entry.
// The office's own point is the end of the asker's log.
func (o *office) testimony(heard map[string]*api.TailStanding) (*replica.Testimony, error) {
	t := new(replica.Testimony)
	var furthest *api.TailPoint
	for name, s := range heard {
		if s.Committed.CompareGroup(o.self) > 0 {
			return nil, fmt.Errorf("%s: %w", name, errRestored)
		}
		asked := o.store(name)
		asked.trouble, asked.approved = nil, o.worth(name, s)
		if s.Leader.CompareGroup(o.self) == 0 {
			t.Term = max(t.Term, s.Leader.Term)
		} else { // it never came to follow this group, or has forgotten that
			asked.approved = min(asked.approved, forgetful)
		}
		if s.Committed.CompareGroup(o.self) == 0 && s.Committed.Compare(furthest) > 0 {
			furthest = s.Committed
		}
	}
	switch hiders, twins := o.hiders(whenJudged), o.twins(whenJudged); {
	case len(o.stores) == 0:
		return nil, ErrNoStores
	case len(hiders) > 0:
		return nil, fmt.Errorf("these stores could know more, with another that is silent or has restarted since the last leader: %s", o.troublesOf(func(s *store) bool { return hiders[s] }))
	case o.self.Compare(furthest) < 0:
		return nil, errLacksEntries
	case len(twins) > 0:
		return nil, fmt.Errorf("%w: %s", errTwins, strings.Join(twins, ", "))
	}
	t.Committed = &core.Position{Term: furthest.GetTerm(), Index: furthest.GetIndex()}
	return t, nil
}

// A setting is the directory and the ledger at some entry.
type setting struct {
	directory *api.Directory
	ledger    *Ledger
}

func (s setting) stores() []*api.Node { return s.directory.Servers(api.Role_ROLE_STORE, "") }

// through returns s, and each other that some commands make of it. A member without a leader cannot tell which of its last entries are committed.
func (s setting) through(commands []replica.Command) ([]setting, error) {
	all := []setting{s}
	for _, c := range commands {
		var into proto.Message = new(registry.State)
		if c.Tag == Tag {
			into = new(Command)
		}
		if err := proto.Unmarshal(c.Data, into); err != nil {
			return nil, err
		}
		switch next := into.(type) {
		case *registry.State:
			s.directory = next.GetDirectory()
		case *Command:
			s.ledger = s.ledger.after(next)
		}
		all = append(all, s)
	}
	return all, nil
}

// An answer is a store's to a Look.
type answer struct {
	standing *api.TailStanding
	err      error
}

// testify gives the stores' word if it holds in each setting. self is the asker's group, at its last entry.
func testify(settings []setting, self *api.TailPoint, answers map[seat]answer, others bystanders) (t *replica.Testimony, err error) {
	t = &replica.Testimony{Committed: new(core.Position)}
	var epoch uint64
	for _, s := range settings {
		o, heard := newOffice(self, s.ledger, false), map[string]*api.TailStanding{}
		o.list(s.stores(), 0)
		for _, n := range s.stores() {
			if a := answers[seatOf(n)]; a.err != nil {
				o.lost(n.Name, a.err)
			} else {
				heard[n.Name] = a.standing
			}
		}
		one, err := o.testimony(heard)
		if err != nil {
			return nil, err
		}
		t, epoch = t.With(one), max(epoch, s.directory.GetEpoch())
	}
	// An admin's change takes effect even while the stores cannot confirm it.
	if ahead := others.pastEpoch(epoch); len(ahead) > 0 {
		return nil, fmt.Errorf("these servers know of a change that this disk lacks: %s", strings.Join(ahead, ", "))
	}
	return t, nil
}

// Testify asks the stores, for a majority of the matchmakers that has no leader. It changes nothing on them.
func (s *Service) Testify(ctx context.Context) (*replica.Testimony, error) {
	unapplied, last, err := s.Log.Unapplied(Tag, registry.Tag) // before the machines are read, which may only be later
	state, ledger := s.Registry.State(), s.Machine.Ledger()
	if ledger.GetRoster() == nil {
		return nil, errNoRoster
	}
	settings, unread := setting{state.GetDirectory(), ledger}.through(unapplied)
	pass, unsigned := state.Authority().Pass()
	seenPass, _ := state.Authority().SeenPass() // it fails as the other does
	if err := cmp.Or(err, unread, unsigned); err != nil {
		return nil, err
	}
	asked := map[seat]bool{}
	for _, setting := range settings {
		for _, n := range setting.stores() {
			asked[seatOf(n)] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, testimonyWait)
	defer cancel()
	answers := map[seat]answer{}
	var others bystanders
	var mu sync.Mutex
	var calls sync.WaitGroup
	calls.Go(func() { others = askBystanders(ctx, s.Node.Dialer, state.GetDirectory().GetNodes(), seenPass) })
	for at := range asked {
		calls.Go(func() {
			standing, err := lookAt(ctx, tailClient(s.entries, at.address, func() string { return pass }), at.name, false)
			mu.Lock()
			defer mu.Unlock()
			answers[at] = answer{standing, err}
		})
	}
	calls.Wait()
	return testify(settings, &api.TailPoint{Epoch: ledger.Epoch, Group: s.Log.Mark().Group, Term: last.GetTerm(), Index: last.GetIndex()}, answers, others)
}
