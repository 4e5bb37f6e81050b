package matchmaker

import (
	"context"
	"errors"
	"net/http"
	"syscall"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/syntax/units"
)

// quorum answers what must work while there is no leader.
type quorum struct {
	node            *node.Node
	log             *replica.Replica
	registry        *registry.Machine
	tail            *logtail.Service
	stores, origins probe
	link            *uplink
}

// mount adds the calls that repair a group, and the backup.
func (q quorum) mount(forward *forwarder, members *registry.Service) {
	n := q.node
	statfs := liveness.Statfs(n.Dir, frontend.DiskPatience)
	n.SetStatus(func() *api.NodeStatus {
		status := diskStatus(statfs(context.Background()))
		status.Vocabulary = api.Vocabulary
		if !q.log.Verified() {
			status.Problems = append(status.Problems, "it has not yet read all of its state and found it whole; if that lasts, see its log")
		}
		if q.link.slow() {
			status.Problems = append(status.Problems, "its link is far slower than the other matchmakers', so it has given up the lead")
		}
		return status
	})
	limit := connect.WithReadMaxBytes(1 << 20)
	path, h := api.NewQuorumHandler(q, limit)
	n.Handle(path, h, auth.Control, api.Role_ROLE_ADMIN)
	n.Mux.Handle("GET "+backupPath, forward.leaderOnly(n.Guard(serveBackup(q.log), auth.Control, api.Role_ROLE_ADMIN)))

	_, logged := api.NewGridHandler(members, limit)
	logged = forward.leaderOnly(n.Guard(logged, auth.Control, registry.Servers()...))
	local := n.Guard(connect.NewUnaryHandlerSimple(api.GridJoinProcedure, q.readmit, limit), auth.Control, api.Role_ROLE_MATCHMAKER)
	n.Mux.HandleFunc(api.GridJoinProcedure, func(w http.ResponseWriter, r *http.Request) {
		claims, _ := n.Keys.Verify(auth.Control, auth.Bearer(r))
		group := api.HistoryOf(r.Header).GetNewest().GetGroup() // 0 for an empty folder
		if claims.GetRole() == api.Role_ROLE_MATCHMAKER && q.log.Status().Leader == "" && (group == 0 || group == q.log.Mark().Group) {
			refuseOld(local).ServeHTTP(w, r)
		} else {
			logged.ServeHTTP(w, r)
		}
	})

	for name, gauge := range map[string]struct {
		help  string
		value func(replica.Status) uint64
	}{
		"term":      {"Raft term; it rises with each election.", func(s replica.Status) uint64 { return s.Term }},
		"applied":   {"Index of the last entry in this member's state.", func(s replica.Status) uint64 { return s.Applied }},
		"log_bytes": {"Size of the log that this member keeps.", func(s replica.Status) uint64 { return s.LogBytes }},
	} {
		n.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tess_matchmaker_" + name, Help: gauge.help},
			func() float64 { return float64(gauge.value(q.log.Status())) }))
	}
}

// diskStatus warns `tess grid --check` while there is still room for the log at its longest.
func diskStatus(disk *syscall.Statfs_t, err error) *api.NodeStatus {
	if err != nil {
		return &api.NodeStatus{Problems: []string{"cannot measure its disk: " + err.Error()}}
	}
	free, total := int64(disk.Bavail)*int64(disk.Bsize), int64(disk.Blocks)*int64(disk.Bsize) //nolint:unconvert // not on macOS
	status := &api.NodeStatus{FreeBytes: free}
	if free < min(2<<30, total/10) {
		status.Problems = []string{"its disk has " + units.Size(free).Human() + " left, and it stops when that is gone"}
	}
	return status
}

// readmit gives a matchmaker whose folder was emptied, or that has missed a key, its certificate and keys. Without them it
// cannot answer the others, who may be waiting for that answer to elect a leader. It never gives less than either of the two knows.
func (q quorum) readmit(ctx context.Context, req *api.JoinRequest) (*api.Grant, error) {
	state, caller := q.registry.State(), auth.Caller(ctx)
	if state.GetDirectory().GetEpoch() < max(q.node.Directory().Epoch, req.GetDenials().GetEpoch()) || !state.Readmits(caller, req) {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the matchmakers have no leader at the moment"))
	}
	return state.Grant(caller, req)
}

// Standing implements api.QuorumHandler.
func (q quorum) Standing(ctx context.Context, req *api.StandingRequest) (*api.MemberStanding, error) {
	s := q.log.Status()
	standing := &api.MemberStanding{
		Name: q.node.Name, Address: q.node.Address, State: "follower", Detail: s.Waiting,
		Term: s.Term, Applied: s.Applied, LogBytes: s.LogBytes, Peers: map[string]string{},
	}
	switch {
	case s.Leading:
		standing.State = "leader"
	case s.Waiting != "":
		standing.State = "waiting"
	case s.Leader == "":
		standing.Detail = "it knows of no leader"
	}
	for _, m := range s.Members {
		standing.Peers[m.Name] = m.Address
	}
	if req.GetCountStores() {
		standing.StoresReached = new(q.stores.count(ctx))
	}
	if req.GetCountOrigins() {
		standing.OriginsReached = new(q.origins.count(ctx))
	}
	if req.GetTimeLink() {
		standing.LinkUs, standing.VainLinkUs = q.link.measure(ctx).Microseconds(), q.link.vain().Microseconds()
	}
	return standing, nil
}

// DeclareLost implements api.QuorumHandler.
func (q quorum) DeclareLost(ctx context.Context, req *api.DeclareLostRequest) (*api.DeclareLostResponse, error) {
	var vouched bool
	var err error
	if q.registry.State().GetDirectory().Node(req.Name).GetRole() == api.Role_ROLE_STORE {
		vouched, err = q.tail.DeclareLost(ctx, req.Name)
	} else {
		err = q.log.DeclareLost(ctx, req.Name)
	}
	if errors.Is(err, replica.ErrNotLeader) || errors.Is(err, replica.ErrUnknownOutcome) {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	} else if err != nil {
		return nil, connect.NewError(connect.CodeNotFound, err)
	}
	q.node.Log.Warn("an admin has declared a server lost", "name", req.Name, "only_vouched", vouched, "admin", auth.Caller(ctx).Name)
	return &api.DeclareLostResponse{Vouched: vouched}, nil
}
