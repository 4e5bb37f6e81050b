package matchmaker

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// askWait is how long a store or matchmaker has to answer before it is taken to be down.
const askWait = 3 * time.Second

// evidence is what the servers that hold copies and votes said after a check began. Their periodic
// reports would not do: the last one may be from a process that has since been killed and emptied.
type evidence struct {
	group      replica.Status
	abstaining map[string]string // why a matchmaker does not vote, by name
	stores     storePoll
	policy     placement.Policy
	stranded   string   // why the origins that are down or draining cannot be done without
	troubles   []string // that the registry knows of
	audit      *audit   // nil unless there is one of the stores as they are
}

// gather asks the stores and matchmakers, and corrects their states by the answers.
func (o *overview) gather(ctx context.Context, nodes []*api.NodeState, r reading) evidence {
	asking, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	found := evidence{abstaining: map[string]string{}}
	var calls sync.WaitGroup
	var storesUp []*api.Node
	reasons := make([]string, len(nodes))
	for i, n := range nodes {
		switch {
		case n.Node.Role == api.Role_ROLE_STORE:
			found.stores.stores = append(found.stores.stores, n.Node)
			if n.Up {
				storesUp = append(storesUp, n.Node)
			}
		case n.Node.Role == api.Role_ROLE_MATCHMAKER && n.Node.Name != o.node.Name && votes(o.log.Status(), n.Node.Name):
			calls.Go(func() { reasons[i] = o.whyNoVote(asking, n.Node) })
		case n.Node.Role == api.Role_ROLE_MATCHMAKER && n.Node.Name != o.node.Name:
			reasons[i] = "it is down or behind"
			if n.Up { // it still reports, perhaps the cause
				for _, p := range reported(n.Node, n.Status) {
					reasons[i] += "; " + p.text
				}
			}
		}
	}
	listed := found.stores.stores
	found.stores = o.auditor.inspect(asking, storesUp, r)
	found.stores.stores = listed
	if found.stores.surveyed() {
		found.audit = o.auditor.result(ctx, found.stores)
	}
	calls.Wait()

	found.group = o.log.Status()
	for i, n := range nodes {
		name := n.Node.Name
		switch n.Node.Role {
		case api.Role_ROLE_MATCHMAKER:
			found.abstaining[name] = reasons[i]
			n.Up = reasons[i] == "" && votes(found.group, name)
		case api.Role_ROLE_STORE:
			answer, answered := found.stores.answers[name]
			n.Up = answered
			if fresh := answer.Status(); fresh != nil {
				fresh.CertificateExpiresMs, fresh.KeyId, fresh.Version = n.Status.GetCertificateExpiresMs(), n.Status.GetKeyId(), n.Status.GetVersion()
				if twin := n.Status.GetDisplaced(); twin != "" {
					fresh.Problems = append(fresh.Problems, twin)
				}
				n.Status = fresh
			}
		default:
		}
	}
	for i, m := range found.group.Members {
		found.group.Members[i].Healthy = m.Healthy && found.abstaining[m.Name] == ""
	}
	return found
}

// unreachedOrigins finds those that report to this member, and yet do not answer it.
func (o *overview) unreachedOrigins(ctx context.Context, nodes []*api.NodeState) []problem {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	problems := make([]problem, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() {
			if origin := n.GetNode(); n.GetUp() && origin.GetRole() == api.Role_ROLE_ORIGIN && !answers(ctx, o.origins, origin.GetAddress()) {
				text := fmt.Sprintf("the leader cannot reach origin %s at %s, so no folder can be listed", origin.GetName(), origin.GetAddress())
				problems[i] = problem{check: checkServer, text: text}
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(problems, func(p problem) bool { return p.text == "" })
}

func votes(group replica.Status, name string) bool {
	return slices.ContainsFunc(group.Members, func(m replica.Member) bool { return m.Name == name && m.Voter && m.Healthy })
}

func (o *overview) standing(ctx context.Context, member *api.Node, req *api.StandingRequest) (*api.MemberStanding, error) {
	client := dial.WithToken(o.peers, func() string {
		return o.node.Keys.SignOldest(auth.Control, &api.Claims{Role: api.Role_ROLE_ADMIN, Name: o.node.Name})
	})
	return api.NewQuorumClient(client, "https://"+member.Address).Standing(ctx, req)
}

// storesReachedBy is 0 for a member that does not answer.
func (o *overview) storesReachedBy(ctx context.Context, member *api.Node) uint32 {
	return o.reachedBy(ctx, member, &api.StandingRequest{CountStores: true})
}

// originsReachedBy is the same for origins.
func (o *overview) originsReachedBy(ctx context.Context, member *api.Node) uint32 {
	return o.reachedBy(ctx, member, &api.StandingRequest{CountOrigins: true})
}

// reachedBy takes a request for one count.
func (o *overview) reachedBy(ctx context.Context, member *api.Node, req *api.StandingRequest) uint32 {
	ctx, cancel := context.WithTimeout(ctx, 2*askWait)
	defer cancel()
	standing, err := o.standing(ctx, member, req)
	if err != nil {
		return 0
	}
	return max(standing.GetStoresReached(), standing.GetOriginsReached())
}

// whyNoVote returns "" if the process now at a matchmaker's address votes.
func (o *overview) whyNoVote(ctx context.Context, member *api.Node) string {
	standing, err := o.standing(ctx, member, &api.StandingRequest{})
	switch {
	case err != nil || standing.Name != member.Name:
		return "it does not answer"
	case standing.State != "follower":
		return cmp.Or(standing.Detail, "it is "+standing.State)
	}
	return standing.Detail
}
