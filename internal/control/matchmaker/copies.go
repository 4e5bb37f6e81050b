package matchmaker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

// copies answers questions about the stores alone, outside the leader's check.
type copies struct {
	auditor   *auditor
	directory func() *api.Directory
	stalled   func() bool // whether the leader tells nothing for want of stores
	spare     spareTicket
}

func (c *copies) poll(ctx context.Context, r reading) storePoll {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	return c.auditor.inspect(ctx, c.directory().Servers(api.Role_ROLE_STORE, ""), r)
}

// mayRemove returns an error unless every object is known to have copies that suffice, on stores that answer and stay.
func (c *copies) mayRemove(ctx context.Context, name string) error {
	var p storePoll
	stalled := c.stalled()
	r, done := c.spare.lend(nil)
	problems, _ := r.await(ctx, func(r reading) ([]problem, error) {
		p = c.poll(ctx, r)
		return removalProblems(p, name, stalled), nil
	})
	done(problems)
	// One that answers has counted the copies of all that it holds. Of what a silent one held, only the log can tell.
	if _, up := p.answers[name]; len(problems) == 0 && !up && (stalled || !p.cannotHaveLost()) {
		found, rest := new(audit), p.answering()
		if err := c.auditor.countAll(ctx, rest, found); err != nil {
			return connect.NewError(connect.CodeUnavailable, err)
		}
		if problems = found.problems(); len(found.lost) > 0 {
			problems = append(problems, problem{text: "if the grid confirms nothing meanwhile, and the store's disk is gone for good, start it with an empty folder first"})
		}
	}
	if len(problems) == 0 {
		return nil
	}
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s may hold outputs that have no two copies elsewhere; ask again when this has passed: %s",
		name, strings.Join(withProblems(new(api.GridState), problems).GetProblems(), "; ")))
}

// removalProblems asks for no counts before the removal of a silent store for which the leader is stalled, and leaves it to the log.
// A store that has crashed may give none until it is told of tombstones, which waits for that removal.
func removalProblems(p storePoll, name string, stalled bool) []problem {
	answer, up := p.answers[name]
	if up && !slices.ContainsFunc(p.stores, func(n *api.Node) bool { return n.GetName() == name && n.GetDraining() }) {
		return []problem{{check: checkSingleCopy, text: "it is in use; drain it and wait for `tess grid --check` to pass"}}
	}
	problems := p.unread()
	if up || !stalled {
		problems = slices.Concat(p.uncounted(), problems)
	}
	if up && answer.Standing != nil && answer.Standing.Lost > 0 {
		problems = append(problems, problem{check: checkLost, text: "it has the last copies of objects that it cannot read"})
	}
	rest := slices.DeleteFunc(slices.Clone(p.stores), func(n *api.Node) bool { return n.GetName() == name })
	sitesMatter := (up || !stalled) && !placement.OneSite(rest)
	for _, store := range p.stores {
		if status := p.answers[store.GetName()].Status(); status.GetSingleCopies() > 0 {
			single := reported(store, status)[0]
			single.counting = true // under load, each upload that is broken off leaves one for a moment
			problems = append(problems, single)
		}
		if s := p.answers[store.GetName()].Standing; s != nil && s.AtOneSite > 0 && sitesMatter {
			problems = append(problems, problem{check: checkSingleCopy, counting: true, text: fmt.Sprintf(
				"store %s holds %d outputs whose other copies are all at one site: the stores of another site must be up, and have room", store.GetName(), s.AtOneSite)})
		}
	}
	return problems
}

// receipts returns what tells whether objects that are about to be logged still have their copies.
func (c *copies) receipts(nodes func() []*api.NodeState) *receipts.Checker {
	const silentLeases = 10
	return &receipts.Checker{
		Nodes:       nodes,
		LongSilence: func() time.Duration { return silentLeases * c.directory().Lease() },
		Holds: func(ctx context.Context, stores []*api.Node, ids []storeclient.ID) map[string]storeclient.Holding {
			ctx, cancel := context.WithTimeout(ctx, liveness.Patience(c.directory().Lease()))
			defer cancel()
			return c.auditor.holds(ctx, stores, ids)
		},
		AskThrough: func(ctx context.Context, stores []*api.Node, others []string, ids []storeclient.ID) map[string]storeclient.Holding {
			ctx, cancel := context.WithTimeout(ctx, liveness.Patience(c.directory().Lease()))
			defer cancel()
			return lasting(c.auditor.registry(), c.auditor.stores.AskThrough(ctx, c.auditor.token(), stores, others, ids))
		},
	}
}

// lasting leaves out the word of stores whose copies a mount is going to hide, as if they were silent.
func lasting(grid *registry.State, answers map[string]storeclient.Holding) map[string]storeclient.Holding {
	for _, answer := range answers {
		maps.DeleteFunc(answer.Others, func(name string, _ []bool) bool { return grid.UnderItsMount(name, answer.Folders[name]) })
	}
	maps.DeleteFunc(answers, func(name string, h storeclient.Holding) bool { return grid.UnderItsMount(name, h.Folders[name]) })
	return answers
}

func checkRequest(ctx context.Context, req *api.GridRequest) error {
	const longestTicket = 64
	switch {
	case len(req.GetTicket()) > longestTicket:
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a ticket has at most %d bytes", longestTicket))
	case req.GetDeep() && auth.Caller(ctx).GetRole() != api.Role_ROLE_ADMIN:
		return connect.NewError(connect.CodePermissionDenied, errors.New("only an admin may have the stores read all their copies"))
	}
	return nil
}
