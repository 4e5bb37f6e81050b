package checkpoint

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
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

// survey is what the servers say that they have of a job.
type survey struct {
	offers  []offer // best first
	unheard []error // why the servers that may have a better one gave no answer
	blind   bool    // they are enough to hide every copy of it, or it is known to have been stored
	hidden  bool    // and one of them is where it was most likely put
	cutOff  bool    // blind to a known save or to all, and one of them is heard by the leader
}

// listing is one server's answer.
type listing struct {
	server
	latest *api.Resume // the newest attempt that may have saved there
	keeper bool        // it is where that attempt would save today. Any other has a save only if caches were full, or have changed.
	offers []offer
	err    error
}

// survey asks every server that may have a save. The stores come last, since a cache lets go of one only after they have it.
func (l *loader) survey(ctx context.Context, patience time.Duration) (s survey) {
	var caches, stores []listing
	for _, r := range l.resume {
		likely := keepers(jobPath(l.id), r.GetCaches())
		for _, n := range l.today(r.GetCaches()) {
			if !slices.ContainsFunc(caches, func(o listing) bool { return o.address == n.GetAddress() }) {
				caches = append(caches, listing{server: server{l.caches, n.GetAddress()}, latest: r, keeper: slices.ContainsFunc(likely, hasName(n))})
			}
		}
	}
	for _, n := range placement.AtCentre(l.directory()) {
		stores = append(stores, listing{server: server{l.stores, n.GetAddress()}, latest: l.resume[0]})
	}
	failed := l.ask(ctx, &s, caches, patience)
	failed = append(failed, l.ask(ctx, &s, stores, patience)...)
	silent, lacking := map[*api.Resume]int{}, l.lacksKnownSave(s.offers)
	for _, a := range failed {
		if !s.mayBeBettered(a) || !a.keeper && !lacking && len(s.offers) > 0 && s.offers[0].Attempt == l.newest() {
			continue
		}
		if a.keeper {
			silent[a.latest]++
		}
		s.unheard = append(s.unheard, fmt.Errorf("%s: %w", a.address, a.err))
		s.blind = s.blind || lacking || a.keeper && silent[a.latest] == min(copies, len(a.latest.GetCaches()))
		s.cutOff = s.cutOff || cutOff(l.resume[0].GetHeard(), a.address, a.err)
	}
	s.cutOff = s.cutOff && s.blind && (lacking || len(s.offers) == 0)
	s.hidden = s.blind && len(silent) > 0
	return s
}

// mayBeBettered reports whether a server may have a save of the best attempt so far, or of a better one.
func (s *survey) mayBeBettered(by listing) bool {
	return len(s.offers) == 0 || by.latest.GetAttempt() >= s.offers[0].Attempt
}

// ask adds the offers of some servers to s. It asks all at once, waits for those that may better it, and returns those that failed.
func (l *loader) ask(ctx context.Context, s *survey, awaited []listing, patience time.Duration) (failed []listing) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan listing, len(awaited))
	for _, a := range awaited {
		go func() {
			a.offers, a.err = l.list(ctx, a.server, patience)
			answers <- a
		}()
	}
	for slices.ContainsFunc(awaited, s.mayBeBettered) {
		a := <-answers
		awaited = slices.DeleteFunc(awaited, func(o listing) bool { return o.address == a.address })
		s.offers = l.sorted(append(s.offers, a.offers...))
		if a.err != nil {
			failed = append(failed, a)
		} else if len(a.offers) > 0 {
			l.noteStray(l.id, a.server)
		}
	}
	return failed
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

// atStake is about how much more work the newest save that has been told of covers than the best offer,
// less what earlier attempts have waited for it.
func (l *loader) atStake(offers []offer) time.Duration {
	var told, offered float64
	for _, r := range l.resume {
		told = max(told, r.GetSavedS())
		if len(offers) > 0 && r.GetAttempt() <= offers[0].Attempt {
			part := 1.0
			if r.GetAttempt() == offers[0].Attempt && offers[0].Serial < r.GetSerial() {
				part = float64(offers[0].Serial) / float64(r.GetSerial())
			}
			offered = max(offered, part*r.GetSavedS())
		}
	}
	return api.Duration(max(told-offered-l.resume[0].GetWaitedS(), 0))
}

// list returns one server's copies of the saves that may be resumed.
func (l *loader) list(ctx context.Context, s server, patience time.Duration) (offers []offer, err error) {
	path := jobPath(l.id)
	if slices.ContainsFunc(l.resume, func(r *api.Resume) bool { return r.GetSerial() > 0 }) {
		path += "?" + knownParameter
	}
	text, err := s.via.Fetch(ctx, liveness.Request{Method: http.MethodGet, Address: s.address, Path: path, Token: l.capability}, patience)
	if status := liveness.Status(err); status == http.StatusNotFound {
		return nil, nil // it keeps no checkpoints. Any other refusal, as of a key that it has yet to hear of, does not say that it has none.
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
