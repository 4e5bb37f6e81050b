package dispatch_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
)

// jam holds up the calls of some procedures while it is on, as a full link would.
type jam struct {
	on         sync.RWMutex
	procedures []string
}

func (j *jam) wrap(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, procedure := range j.procedures {
			if r.URL.Path == procedure {
				j.on.RLock()
				j.on.RUnlock() //nolint:staticcheck // it only waits
			}
		}
		h.ServeHTTP(w, r)
	})
}

func (g *grid) expired() float64 {
	for _, family := range must(g.Matchmaker.Metrics.Gather()) {
		if family.GetName() == "tess_dispatch_leases_expired_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return -1
}

func TestOnlyAPilotThatHasNotCalledLosesItsLease(t *testing.T) {
	for name, c := range map[string]struct {
		jammed []string
		leases time.Duration
		dead   float64 // how many are found meanwhile
	}{
		"requests are held up": {[]string{api.DispatchPushProcedure}, 6, 1},
		"vouches are too":      {[]string{api.DispatchPushProcedure, api.DispatchAliveProcedure}, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			link := &jam{procedures: c.jammed}
			g := startBehind(t, &api.Settings{LeaseS: 2}, link.wrap)
			living, dead := g.pilot("living"), g.pilot("dead")
			g.submit(1)
			g.submit(1)
			b := living.take()
			living.sync(holding(b))
			dead.sync(holding(dead.take()))
			link.on.Lock()
			for end := time.Now().Add(c.leases * 2 * time.Second); time.Now().Before(end); {
				living.sync(holding(b))
			}
			meanwhile := g.expired()
			link.on.Unlock()
			living.until("the dead pilot is found", holding(b), func(*api.SyncResponse) bool { return g.expired() > 0 })
			if meanwhile != c.dead || g.expired() != 1 {
				t.Errorf("%v leases ran out during the jam, and %v in all", meanwhile, g.expired())
			}
			living.succeed(b, "a", "b")
			g.expectCommitted(b.Id.Task, 1)
		})
	}
}

// breaking loses the answers of pulls, if they are longer than its limit.
func breaking(limit *atomic.Int64) func(http.Handler) http.Handler {
	return func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer := httptest.NewRecorder()
			if h.ServeHTTP(answer, r); r.URL.Path == api.DispatchPullProcedure && int64(answer.Body.Len()) > limit.Load() {
				panic(http.ErrAbortHandler)
			}
			w.Header().Set("Content-Type", answer.Header().Get("Content-Type"))
			w.WriteHeader(answer.Code)
			_, _ = answer.Body.WriteTo(w)
		})
	}
}

// No pilot asks twice, so the leader itself must find what was lost.
func TestABurstOfBindingsCrossesALinkThatLosesLongAnswers(t *testing.T) {
	const pilots = 40
	var limit atomic.Int64
	limit.Store(100)
	g := startBehind(t, &api.Settings{LeaseS: 3600}, breaking(&limit))
	var bound atomic.Int64
	for i := range pilots {
		g.submitProgram(&api.Program{Command: []string{strings.Repeat("x", 50_000)}}, "ada", 1)
		p := g.pilot(strings.Repeat("p", i+1))
		req := p.request(nil)
		req.HoldS = 1000
		p.client.conns.Start(p.client.address, p.client.session, req, func(resp *api.SyncResponse, _ error) { bound.Add(int64(len(resp.GetBindings()))) })
	}
	g.eventually("all are bound", func() bool { return g.Attempts() == pilots })
	limit.Store(200_000)
	g.eventually("every pilot has its job", func() bool { return bound.Load() == pilots })
}

func TestBindingsThatDoNotArriveAreAProblem(t *testing.T) {
	var limit atomic.Int64
	limit.Store(100)
	g := startBehind(t, &api.Settings{LeaseS: 2}, breaking(&limit))
	p := g.pilot("p")
	g.submit(1)
	unseen := func() bool { return strings.Contains(g.problems(), "1 jobs that were bound in region r0") }
	p.until("the problem shows", nil, func(*api.SyncResponse) bool { return unseen() })
	if g.unkept.Store(true); unseen() {
		t.Error("it blames the link while the stores hold every binding back")
	}
	g.unkept.Store(false)
	limit.Store(1 << 20)
	p.until("it is over", holding(p.take()), func(*api.SyncResponse) bool { return !unseen() })
}

func TestALivingPilotThatHasLostItsJobIsAProblem(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2})
	late, other := g.pilot("late"), g.pilot("other")
	g.submit(1)
	b := late.take()
	late.sync(holding(b))
	taken := holding(other.take())
	lapsed := func(*api.SyncResponse) bool {
		return strings.Contains(g.problems(), "1 pilots in region r0 have lately lost")
	}
	if lapsed(nil) {
		t.Error("a pilot that may be dead is a problem")
	}
	late.until("the problem shows", holding(b), lapsed)
	other.until("it is over", taken, func(*api.SyncResponse) bool { return !lapsed(nil) })
}
