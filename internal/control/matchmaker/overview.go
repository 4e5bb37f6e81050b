package matchmaker

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/platform/node"
)

// overview answers `tess grid` and exports its checks as metrics.
type overview struct {
	node    *node.Node
	log     *replica.Replica
	peers   http.RoundTripper
	origins http.RoundTripper
	auditor *auditor
	members *registry.Service
	tail    *logtail.Service
	logged  machines
	disk    func() (free, wanted int64, err error)
	panics  *crash.Record
	// live gives the regions, the sites, and a problem if nothing commits though jobs are due to.
	live func(context.Context) (*api.GridState, error)
	// stranded says why the origins that are down or draining cannot be done without, if so.
	stranded func(context.Context, []*api.NodeState) string
	// unreadMoves names the destinations whose only copies have yet to be read back.
	unreadMoves func(context.Context) []string

	spare        spareTicket
	leadingSince atomic.Pointer[time.Time] // with its monotonic reading, since the clock may be set back
}

func (o *overview) lead() { o.leadingSince.Store(new(time.Now())) }

func (o *overview) tookOffice() time.Time { return *cmp.Or(o.leadingSince.Load(), new(time.Time)) }

// Grid implements api.OverviewHandler.
func (o *overview) Grid(ctx context.Context, req *api.GridRequest) (*api.GridState, error) {
	if err := checkRequest(ctx, req); err != nil {
		return nil, err
	}
	var state *api.GridState
	look := func(r reading) (problems []problem, err error) {
		state, problems, err = o.inspect(ctx, r)
		return problems, err
	}
	var problems []problem
	var err error
	if req.GetCheck() {
		problems, err = o.check(ctx, req, look)
	} else {
		problems, err = look(reading{})
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return withProblems(state, problems), nil
}

func (o *overview) check(ctx context.Context, req *api.GridRequest, look func(reading) ([]problem, error)) ([]problem, error) {
	asked := time.Now()
	r, done := o.spare.lend(req)
	problems, err := r.await(ctx, look)
	// Relays and caches cannot be called from here, and the last report of one may be from before it was killed.
	if err == nil && len(problems) == 0 {
		if err = o.members.AwaitFresh(ctx, asked); err == nil {
			problems, err = look(r)
		}
	}
	if err == nil && len(problems) == 0 { // only now, since an origin that has just been killed may have a stand-in
		problems = o.unreachedOrigins(ctx, o.members.Nodes())
	}
	done(problems)
	return problems, err
}

func withProblems(state *api.GridState, problems []problem) *api.GridState {
	state.Problems, state.Reading, state.Verifies = nil, onlyReading(problems), true
	for _, p := range problems {
		state.Problems = append(state.Problems, p.text)
	}
	return state
}

func (o *overview) inspect(ctx context.Context, r reading) (*api.GridState, []problem, error) {
	if err := o.log.Barrier(ctx); err != nil {
		return nil, nil, err
	}
	// A new leader has heard from nobody, so it gives the servers time to report before it calls one down.
	if err := o.members.AwaitReports(ctx, o.tookOffice()); err != nil {
		return nil, nil, err
	}
	state, err := o.live(ctx)
	if err != nil {
		return nil, nil, err
	}
	state.Nodes = o.members.Nodes()
	found := o.gather(ctx, state.Nodes, r)
	found.stranded = o.stranded(ctx, state.Nodes)
	found.troubles = o.members.Troubles()
	found.troubles = slices.Concat(found.troubles, lackOfRoom(o.disk), o.unreadMoves(ctx))
	if err := o.panics.Recent(); err != nil {
		found.troubles = append(found.troubles, "some of the leader's work keeps starting again, and its log has the details: "+err.Error())
	}
	found.policy = placement.Of(o.node.Directory())
	state.Leader, state.Warnings = found.group.Leader, slices.Concat(state.Warnings, findWarnings(state.Nodes, found.policy), slowWarnings(state), found.stores.unvouched())
	return state, append(findProblems(state, found, time.Now()), tailProblems(o.tail)...), nil
}

// Describe implements prometheus.Collector. It names nothing, since the labels come and go.
func (*overview) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (o *overview) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	s := scrape(metrics)
	state, problems, err := o.inspect(ctx, reading{})
	if s.flag("matchmaker_leader", "1 on the leading matchmaker.", err == nil, nil); err != nil {
		return
	}
	s.grid(state, problems)
	s.queue(o.logged.queue.Depth())
	s.gauge("backup_timestamp_seconds", "When `tess admin backup` last saved one, or 0.", float64(o.logged.registry.State().GetBackedUpMs())/1000, nil)
}
