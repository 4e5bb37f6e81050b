package logtail

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/core"
)

// testimonyWait is how long a store that may not be needed holds an election up.
const testimonyWait = 2 * time.Second

var (
	errNoRoster    = errors.New("a matchmaker of release 0.8 could still come to lead")
	errOtherStores = errors.New("the grid's stores have changed since the last entry that this matchmaker has applied")
)

// testimony says how far the log is committed, if the stores that have been heard must know of every confirmed entry.
// The asker's state is at applied, and has the listing own.
func (o *office) testimony(heard map[string]*api.TailStanding, applied *api.TailPoint, own uint64) (*replica.Testimony, error) {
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
	switch hiders := o.hiders(whenJudged); {
	case len(o.stores) == 0:
		return nil, ErrNoStores
	case len(hiders) > 0:
		return nil, fmt.Errorf("these could know more, with another that is silent or has restarted since the last leader: %s", o.troublesOf(func(s *store) bool { return hiders[s] }))
	case applied.Compare(furthest) < 0 && furthest.Listing != own:
		return nil, errOtherStores
	}
	t.Committed = &core.Position{Term: furthest.GetTerm(), Index: furthest.GetIndex()}
	return t, nil
}

// Testify asks the stores, for a majority of the matchmakers that has no leader. It changes nothing on them.
func (s *Service) Testify(ctx context.Context) (*replica.Testimony, error) {
	applied := s.Log.Applied() // before the state, which may only be later
	state, ledger := s.Registry.State(), s.Machine.Ledger()
	if ledger.GetRoster() == nil {
		return nil, errNoRoster
	}
	pass, err := state.Authority().Pass()
	if err != nil {
		return nil, err
	}
	stores := state.GetDirectory().Servers(api.Role_ROLE_STORE, "")
	o := newOffice(&api.TailPoint{Epoch: ledger.Epoch, Group: s.Log.Mark().Group}, ledger, false)
	o.list(stores, 0)
	ctx, cancel := context.WithTimeout(ctx, testimonyWait)
	defer cancel()
	heard := map[string]*api.TailStanding{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, n := range stores {
		calls.Go(func() {
			standing, err := lookAt(ctx, tailClient(s.entries, n.Address, func() string { return pass }), n.Name, false)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				o.lost(n.Name, err)
			} else {
				heard[n.Name] = standing
			}
		})
	}
	calls.Wait()
	return o.testimony(heard, o.self.At(applied.GetTerm(), applied.GetIndex()), listing(stores, ledger.Roster))
}
