package matchmaker

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/outlier"
)

const (
	echoPath  = replica.Path + "v1/echo"
	echoBytes = 32 << 10

	linkWindow = 2 * time.Second        // for which a leader's link must have been slow
	linkFloor  = 200 * time.Millisecond // an echo that is never slow
	linkNoise  = 10 * time.Millisecond
	echoWait   = time.Second      // the longest that is waited for
	retryLink  = 10 * time.Second // after a comparison that changed nothing

	// reviews is how many times in a row a link must be slow without the lead, since its queues take a while to drain.
	reviews = 3
	// vainLasts is how long a hand-over that did not help keeps others from trying.
	vainLasts = 10 * time.Minute
)

// An uplink hands the lead over when this member's link is far slower than most others'.
//
// Only the leader's link is loaded, so where all are equally narrow each leader in turn would seem slow. A member that has
// handed over therefore times its link again. If it is now as good as the others', later leaders stay unless they fare far worse.
type uplink struct {
	self    string
	log     *slog.Logger
	measure func(context.Context) time.Duration // as echoTime
	last    atomic.Pointer[resignation]
}

// A resignation is a hand-over for a slow link. It is replaced, never changed.
type resignation struct {
	at        time.Time
	own, best time.Duration // this member's time as leader, and the quickest other's
	confirmed int           // how often the link has been slow since
	over      bool          // it no longer is
}

// paceOf counts all quick echoes alike, since their differences are noise.
func paceOf(took time.Duration) outlier.Pace {
	return outlier.Of(max(took, linkNoise), 0)
}

func farSlower(a, b time.Duration) bool { return paceOf(a).Behind(paceOf(b)) }

func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// lead takes a function that has every other member time its link.
func (u *uplink) lead(ctx context.Context, survey func(context.Context) []*api.MemberStanding, stepAside func(ctx context.Context, avoid ...string)) {
	var links outlier.Group
	began, futile := time.Now(), false // for as long as the link stays slow
	judge := func() outlier.Verdict {
		links.Look(time.Since(began), outlier.Rule{Window: linkWindow, Floor: linkFloor})
		return links.Verdict(u.self)
	}
	for wait := linkWindow; pause(ctx, wait); {
		own := u.measure(ctx)
		if wait = 0; own <= linkFloor {
			links, wait, futile = outlier.Group{}, linkWindow, false
			continue
		}
		if links.Note(u.self, 0, paceOf(own)); judge() == outlier.Sound {
			continue
		}
		others, best := survey(ctx), own
		for _, s := range others {
			if took := microseconds(s.LinkUs); took > 0 {
				links.Note(s.Name, 0, paceOf(took))
				best = min(best, took)
			}
			futile = futile || s.VainLinkUs > 0 && !farSlower(own, microseconds(s.VainLinkUs))
		}
		if judge() == outlier.Slow && !futile && ctx.Err() == nil {
			u.log.Warn("this leader's link is far slower than the others'; handing over if another is fit", "echo", own, "quickest", best)
			if stepAside(ctx, unfitToFollow(others, own)...); !pause(ctx, linkWindow) {
				u.last.Store(&resignation{at: time.Now(), own: own, best: best})
			}
		}
		links, wait = outlier.Group{}, retryLink
	}
}

func microseconds(n int64) time.Duration { return time.Duration(n) * time.Microsecond }

// unfitToFollow names the members that are not far quicker, or that would give the lead back for want of stores or origins.
func unfitToFollow(others []*api.MemberStanding, own time.Duration) (names []string) {
	for _, s := range others {
		reachesMore := func(o *api.MemberStanding) bool {
			return cmp.Or(cmp.Compare(o.GetStoresReached(), s.GetStoresReached()), cmp.Compare(o.GetOriginsReached(), s.GetOriginsReached())) > 0
		}
		if s.LinkUs == 0 || !farSlower(own, microseconds(s.LinkUs)) || slices.ContainsFunc(others, reachesMore) {
			names = append(names, s.Name)
		}
	}
	return names
}

// review times the link after each resignation, until it has recovered.
func (u *uplink) review(ctx context.Context) error {
	for pause(ctx, linkWindow) {
		was := u.last.Load()
		if was == nil || was.over {
			continue
		}
		next, took := *was, u.measure(ctx)
		if took == 0 { // it shows nothing, as when this process stalled
			continue
		}
		if next.over = !farSlower(took, was.best); !next.over {
			next.confirmed++
		}
		u.last.CompareAndSwap(was, &next)
	}
	return nil
}

// vain returns this member's time as leader, if it has lately handed over and its link has not been shown to be the cause.
func (u *uplink) vain() time.Duration {
	if r := u.last.Load(); r != nil && r.confirmed < reviews && time.Since(r.at) < vainLasts {
		return r.own
	}
	return 0
}

// slow reports whether this member has handed over, and its link is slow even so.
func (u *uplink) slow() bool {
	r := u.last.Load()
	return r != nil && r.confirmed >= reviews && !r.over
}

// links has the other members time theirs.
func (o *overview) links(ctx context.Context) []*api.MemberStanding {
	ctx, cancel := context.WithTimeout(ctx, 4*askWait)
	defer cancel()
	others := slices.DeleteFunc(o.log.Status().Members, func(m replica.Member) bool { return m.Name == o.node.Name })
	found := make([]*api.MemberStanding, len(others))
	var calls sync.WaitGroup
	for i, m := range others {
		if found[i] = (&api.MemberStanding{Name: m.Name}); m.Silent { // and so could not take over
			continue
		}
		calls.Go(func() {
			if s, err := o.standing(ctx, &api.Node{Address: m.Address}, &api.StandingRequest{TimeLink: true, CountStores: true, CountOrigins: true}); err == nil {
				found[i] = s
			}
		})
	}
	calls.Wait()
	return found
}

// echoTime is how long most voters take to echo a probe that queues behind the log's entries. It is 0 if they fail to,
// or if this member is so busy that its own echo is nearly as slow.
func (p peers) echoTime(ctx context.Context, group replica.Status) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, echoWait)
	defer cancel()
	type answer struct {
		own, ok bool
		took    time.Duration
	}
	voters := slices.DeleteFunc(group.Members, func(m replica.Member) bool { return !m.Voter })
	answers, began := make(chan answer, len(voters)), time.Now()
	for _, m := range voters {
		go func() {
			ok := p.echoes(ctx, m.Address) || ctx.Err() != nil
			answers <- answer{m.Name == p.node.Name, ok, time.Since(began)}
		}()
	}
	own, echoed := echoWait, 0
	for range voters {
		a := <-answers
		if a.own {
			own = a.took
		}
		if a.ok {
			echoed++
		}
		if echoed > len(voters)/2 {
			if a.took > linkFloor && a.took < outlier.Factor*own {
				return 0
			}
			return a.took
		}
	}
	return 0
}

func (p peers) echoes(ctx context.Context, address string) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+echoPath, bytes.NewReader(make([]byte, echoBytes)))
	if err != nil {
		return false
	}
	auth.SetBearer(req, p.node.Token(auth.Control))
	resp, err := p.entries.RoundTrip(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	n, err := io.Copy(io.Discard, resp.Body)
	return err == nil && n == echoBytes
}

func echo(w http.ResponseWriter, r *http.Request) {
	if probe, err := io.ReadAll(io.LimitReader(r.Body, echoBytes)); err == nil {
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(probe) // fails only if the caller has gone
	}
}
