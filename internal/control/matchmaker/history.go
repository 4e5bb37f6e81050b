package matchmaker

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

const (
	// objectionWait is the time that running servers and matchmakers need to find a member that has started.
	objectionWait = time.Second
	// objectionLife is how long an objection counts. A server that is refused keeps calling.
	objectionLife = 10 * time.Second
	// firstTerm is that of a new or restored group's first leader.
	firstTerm = 2
)

// A historyGuard keeps a leader from serving callers that have seen another history than its own.
//
// A group of three or more has asked a member whose disk was not put back, so it goes on without such a server,
// unless most servers object. A smaller group may all be on old disks, and takes any server's or token's word.
type historyGuard struct {
	node    *node.Node
	log     *replica.Replica
	invited *api.Mark
	started time.Time
	// confirmed is the only point that servers are shown, since a history that the stores lack may yet be given up.
	confirmed func() *api.Mark
	// replaced fails once a store is known to follow a restored group.
	replaced func() error
	// restored is whether the group began with a backup.
	restored bool
	// firstCall is when this process was first called as leader.
	firstCall func() time.Time

	mu        sync.Mutex
	objectors map[string]time.Time
}

func newHistoryGuard(n *node.Node, log *replica.Replica, members *registry.Machine, tail *logtail.Service) *historyGuard {
	n.SetHistory(func() *api.History {
		return &api.History{Newest: &api.Mark{Group: log.Mark().Group}, Address: n.Address}
	})
	return &historyGuard{
		node: n, log: log, confirmed: tail.Mark, replaced: tail.Replaced, invited: n.Invited(), started: time.Now(), objectors: map[string]time.Time{},
		restored: members.State().GetLost() != nil, firstCall: sync.OnceValue(time.Now),
	}
}

// admit judges a call to the leader. For a server's it returns a writer that adds the leader's mark to the answer.
func (g *historyGuard) admit(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, error) {
	if err := g.replaced(); err != nil {
		return w, err
	}
	seen, small := api.HistoryOf(r.Header), g.log.Small()
	if seen == nil && !small {
		return w, nil
	}
	caller, _ := g.node.Keys.Verify(auth.Control, auth.Bearer(r)) // the handler refuses a bad token
	if small {
		if err := g.checkTokens(r.Context(), caller); err != nil {
			return w, err
		}
	}
	switch {
	case seen == nil || !slices.Contains(registry.Servers(), caller.GetRole()):
		return w, g.awaitObjections(r.Context())
	case caller.Role == api.Role_ROLE_MATCHMAKER:
		return w, g.checkMember(caller.Name, seen)
	}
	return g.marking(w), g.checkServer(r.Context(), caller, seen)
}

func (g *historyGuard) lacks(ctx context.Context, m *api.Mark) (bool, error) {
	return g.log.Lacks(ctx, replica.Mark{Group: m.GetGroup(), Term: m.GetTerm(), Index: m.GetIndex(), Run: m.GetRun()})
}

func (g *historyGuard) checkTokens(ctx context.Context, caller *api.Claims) error {
	for _, token := range []*api.Claims{{Name: g.node.Name, IssuedAt: g.invited}, caller} {
		if lacks, err := g.lacks(ctx, token.GetIssuedAt()); err != nil {
			return err
		} else if lacks {
			return g.outdate("the token of " + token.Name + " was issued later")
		}
	}
	return nil
}

func (g *historyGuard) outdate(sign string) error {
	g.log.Outdate(sign)
	return fmt.Errorf("the disk of matchmaker %s is older than the grid's history: %s", g.node.Name, sign)
}

// awaitObjections holds a call back until those who know better have had the time to say so.
func (g *historyGuard) awaitObjections(ctx context.Context) error {
	left := objectionWait - time.Since(g.started)
	if g.log.Mark().Term <= firstTerm { // nobody knows of a new group, but servers know the bans that a backup lacks
		left = 0
		if g.restored {
			left = 2*objectionWait - time.Since(g.firstCall())
		}
	}
	if left <= 0 || !g.log.Small() {
		return nil
	}
	select {
	case <-time.After(left):
		return g.log.Barrier(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkMember keeps a restored or copied matchmaker from taking a running one's place in the directory.
func (g *historyGuard) checkMember(name string, own *api.History) error {
	switch group := own.GetNewest().GetGroup(); {
	case group == 0: // an empty folder, which is how a member is replaced
	case group != g.log.Mark().Group:
		return errors.New("this folder belongs to another group of the grid's matchmakers, as after a restore; empty it to join them")
	default:
		for _, m := range g.log.Status().Members {
			if m.Name == name && m.Healthy && m.Address != own.Address {
				return fmt.Errorf("matchmaker %s is running at %s", name, m.Address)
			}
		}
	}
	return nil
}

func (g *historyGuard) checkServer(ctx context.Context, caller *api.Claims, seen *api.History) error {
	lacks, err := g.lacks(ctx, seen.Newest)
	if err != nil || !lacks && !slices.Contains(seen.LeftGroups, g.log.Mark().Group) {
		return err
	}
	sign := fmt.Sprintf("%s %s has seen a later one", caller.Role.Word(), caller.Name)
	// That a server has left for another group says nothing about the age of these disks.
	oneIsEnough := lacks && g.log.Small() || g.log.AlwaysSmall()
	if !g.node.Directory().Refuses(caller) && (oneIsEnough || g.mostObject(caller.Name)) {
		return g.outdate(sign)
	}
	return fmt.Errorf("this server has followed matchmakers with another history than these. If these are the right ones, stop it and delete the file %q in its folder",
		node.HistoryFile)
}

// mostObject counts an objection, and reports whether most servers now have one.
func (g *historyGuard) mostObject(name string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.objectors[name] = time.Now()
	servers, objecting := 0, 0
	for _, n := range g.node.Directory().Nodes {
		if n.Role != api.Role_ROLE_MATCHMAKER {
			servers++
			if time.Since(g.objectors[n.Name]) < objectionLife {
				objecting++
			}
		}
	}
	return objecting > max(1, servers/2)
}

// marking takes the mark as the answer begins, so that it covers all that the answer tells.
func (g *historyGuard) marking(w http.ResponseWriter) http.ResponseWriter {
	return checkedWriter{w, sync.OnceValue(func() error {
		if m := g.confirmed(); m != nil {
			api.SetHistory(w.Header(), &api.History{Newest: m})
		}
		return nil
	})}
}
