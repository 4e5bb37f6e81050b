package matchmaker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/syntax/units"
)

// A check is one kind of trouble. Each has an alert in deploy/alerts.yml.
type check string

const (
	checkQuorum      check = "quorum"
	checkVote        check = "vote"
	checkLost        check = "lost"
	checkSingleCopy  check = "single_copy"
	checkNoCommits   check = "no_commits"
	checkStoreSpace  check = "store_space"
	checkSite        check = "site"
	checkCertificate check = "certificate"
	checkServer      check = "server"
)

func checks() []check {
	return []check{checkQuorum, checkVote, checkLost, checkSingleCopy, checkNoCommits, checkStoreSpace, checkSite, checkCertificate, checkServer}
}

const certificateWarning = 14 * units.Day

type problem struct {
	check    check
	text     string
	counting bool // nothing is known to be wrong yet
}

func onlyCounting(problems []problem) bool {
	return len(problems) > 0 && !slices.ContainsFunc(problems, func(p problem) bool { return !p.counting })
}

// findProblems judges the grid. state.Problems holds what the dispatcher has noticed.
func findProblems(state *api.GridState, found evidence, now time.Time) (problems []problem) {
	add := func(c check, format string, args ...any) {
		problems = append(problems, problem{check: c, text: fmt.Sprintf(format, args...)})
	}
	group := found.group
	if group.Margin() < 1 {
		var healthy []string
		for _, m := range group.Members {
			if m.Voter && m.Healthy {
				healthy = append(healthy, m.Name)
			}
		}
		add(checkQuorum, "the quorum has no margin: commits stop if one of %s fails", strings.Join(healthy, ", "))
	}
	problems = append(problems, found.copyProblems()...)
	for _, text := range state.Problems {
		add(checkNoCommits, "%s", text)
	}
	for _, site := range state.Sites {
		if site.Problem != "" {
			add(checkSite, "site %s is failing: %s", site.Name, site.Problem)
		}
	}
	for _, n := range state.Nodes {
		name, status := n.Node.Role.Word()+" "+n.Node.Name, n.Status
		switch {
		case !n.Up && n.Node.Role == api.Role_ROLE_STORE:
			add(checkSingleCopy, "%s is down, so the outputs on it have one copy until the others have repaired them", name)
		case !n.Up && n.Node.Role == api.Role_ROLE_MATCHMAKER:
			if !n.Node.Draining {
				add(checkVote, "%s does not vote: %s", name, cmp.Or(found.abstaining[n.Node.Name], "it is down or behind"))
			}
		case !n.Up && !hasStandIn(state, n.Node):
			add(checkServer, "%s is down, and no other takes its place", name)
		}
		if !n.Up {
			continue
		}
		if n.Node.Draining && n.Node.Name == group.Leader {
			add(checkServer, "%s is draining, and still leads", name)
		}
		if status.GetSingleCopies() > 0 {
			add(checkSingleCopy, "%s holds %d outputs that have one copy", name, status.SingleCopies)
		}
		used, free := float64(status.GetUsedBytes()), float64(status.GetFreeBytes())
		if n.Node.Role == api.Role_ROLE_STORE && (status.GetFull() || used > api.NearlyFull*(used+free)) {
			add(checkStoreSpace, "%s is nearly full: %s is left", name, units.Size(free).Human())
		}
		if expires := time.UnixMilli(status.GetCertificateExpiresMs()); status != nil && expires.Sub(now) < certificateWarning {
			add(checkCertificate, "the certificate of %s expires on %s", name, expires.UTC().Format(time.DateOnly))
		}
		for _, text := range status.GetProblems() {
			add(checkServer, "%s: %s", name, text)
		}
	}
	return problems
}

// copyProblems says what keeps the stores' own counts of single copies from being the whole truth.
func (e evidence) copyProblems() (problems []problem) {
	add := func(c check, format string, args ...any) {
		problems = append(problems, problem{check: c, text: fmt.Sprintf(format, args...)})
	}
	counting := func(text string) { problems = append(problems, problem{checkSingleCopy, text, true}) }
	switch {
	case !e.stores.complete(): // each that is down is named as such
	case !e.stores.surveyed():
		for _, store := range e.stores.stores {
			if name := store.GetName(); !e.stores.current(name, e.stores.answers[name].Standing) {
				counting("store " + name + " is still counting and restoring the copies of its outputs, since a store started or changed")
			}
		}
	case e.audit == nil:
		counting("the leader is still comparing the committed outputs with what the stores hold")
	default:
		for _, line := range describeLost(e.audit.lost) {
			add(checkLost, "%s", line)
		}
		for _, store := range e.stores.stores {
			if s := e.stores.answers[store.GetName()].Standing; s != nil && s.Lost > 0 {
				add(checkLost, "no store has a good copy of %d objects that store %s found damaged", s.Lost, store.GetName())
			}
		}
		if n := len(e.audit.single); n > 0 {
			// A store that still has a tombstone from before a restore counts as a copy, and can make no other.
			const named = 5
			add(checkSingleCopy, "%d committed outputs have one copy, such as %s. If that lasts after a restore, they were removed after the backup: remove them again",
				n, strings.Join(storeclient.Keys(e.audit.single[:min(n, named)]), ", "))
		}
		if e.audit.unlisted > 0 {
			add(checkSingleCopy, "%d more committed outputs have one copy or none", e.audit.unlisted)
		}
	}
	return problems
}

// hasStandIn reports whether a server that can do n's work is up.
func hasStandIn(state *api.GridState, n *api.Node) bool {
	regional := n.Role == api.Role_ROLE_RELAY || n.Role == api.Role_ROLE_CACHE
	for _, other := range state.Nodes {
		if other.Up && other.Node.Role == n.Role && (!regional || other.Node.Region == n.Region) {
			return true
		}
	}
	return false
}
