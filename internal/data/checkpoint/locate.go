package checkpoint

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
)

// server is a cache or a store.
type server struct {
	via     *liveness.Client
	address string
}

// offer is one copy of a save.
type offer struct {
	Version
	server
}

// survey is what the caches say that they have of a job.
type survey struct {
	offers  []offer // best first
	unheard []error // why the caches that may have a better one gave no answer
	blind   bool    // they are enough to hide every copy of it, or it is known to have been stored
}

// listing is one cache's answer.
type listing struct {
	address string
	latest  *api.Resume // the newest attempt that may have saved there
	offers  []offer
	err     error
}

// survey asks all the caches at once, and waits for those that may have a save of the best attempt so far, or of a better one.
func (l *loader) survey(ctx context.Context, patience time.Duration) (s survey) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var awaited, failed []listing
	for _, r := range l.resume {
		for _, n := range keepers(l.id, r.GetCaches()) {
			if !slices.ContainsFunc(awaited, func(o listing) bool { return o.address == n.GetAddress() }) {
				awaited = append(awaited, listing{address: n.GetAddress(), latest: r})
			}
		}
	}
	answers := make(chan listing, len(awaited))
	for _, a := range awaited {
		go func() {
			a.offers, a.err = l.list(ctx, server{l.caches, a.address}, patience)
			answers <- a
		}()
	}
	matters := func(a listing) bool { return len(s.offers) == 0 || a.latest.GetAttempt() >= s.offers[0].Attempt }
	for slices.ContainsFunc(awaited, matters) {
		a := <-answers
		awaited = slices.DeleteFunc(awaited, func(o listing) bool { return o.address == a.address })
		s.offers = l.sorted(append(s.offers, a.offers...))
		if a.err != nil {
			failed = append(failed, a)
		}
	}
	silent := map[*api.Resume]int{}
	for _, a := range failed {
		if matters(a) {
			silent[a.latest]++
			s.unheard = append(s.unheard, fmt.Errorf("%s: %w", a.address, a.err))
			s.blind = s.blind || silent[a.latest] == min(copies, len(a.latest.GetCaches())) || l.lacksKnownSave(s.offers)
		}
	}
	return s
}

// lacksKnownSave reports whether a save that is newer than the best offer has been told of by its attempt, or listed
// and found bad. The caches that answered then lack it, so it has no copy but on the others.
func (l *loader) lacksKnownSave(offers []offer) bool {
	var best Version
	if len(offers) > 0 {
		best = offers[0].Version
	}
	for failed := range l.tried {
		if failed.compare(best) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(l.resume, func(r *api.Resume) bool {
		return r.GetSerial() > 0 && Version{Attempt: r.GetAttempt(), Serial: r.GetSerial()}.compare(best) > 0
	})
}

// offsiteCopies asks the stores, which is not worth a second try.
func (l *loader) offsiteCopies(ctx context.Context) (offers []offer) {
	stores := l.directory().Servers(api.Role_ROLE_STORE, "")
	answers := make([][]offer, len(stores))
	var asking sync.WaitGroup
	for i, n := range stores {
		asking.Go(func() { answers[i], _ = l.list(ctx, server{l.stores, n.GetAddress()}, 2*l.patience()) })
	}
	asking.Wait()
	return slices.Concat(answers...)
}

// list returns one server's copies of the saves that may be resumed.
func (l *loader) list(ctx context.Context, s server, patience time.Duration) (offers []offer, err error) {
	text, err := s.via.Fetch(ctx, liveness.Request{Method: http.MethodGet, Address: s.address, Path: jobPath(l.id), Token: l.capability}, patience)
	if status := liveness.Status(err); status >= http.StatusBadRequest && status < http.StatusInternalServerError {
		return nil, nil // waiting would not change that answer
	} else if err != nil {
		return nil, err
	}
	var versions []Version
	if err := json.Unmarshal(text, &versions); err != nil {
		return nil, err
	}
	for _, v := range versions {
		if l.resume[0].GetOldest() <= v.Attempt && v.Attempt <= l.newest() {
			offers = append(offers, offer{v, s})
		}
	}
	return offers, nil
}

// newest is the last attempt that may have saved. Those before it count whether or not the binding still
// names them, since a save keeps its number through any number of attempts that only load it and store it again.
func (l *loader) newest() uint32 { return l.resume[0].GetAttempt() }

// sorted puts the best offer first, and leaves out those that have failed too often.
func (l *loader) sorted(offers []offer) []offer {
	offers = slices.DeleteFunc(offers, func(o offer) bool { return l.tried[o] >= triesPerCopy })
	slices.SortStableFunc(offers, func(a, b offer) int {
		return cmp.Or(b.compare(a.Version), cmp.Compare(l.tried[a], l.tried[b]))
	})
	return offers
}
