package matchmaker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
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
	reading  bool // and only a reading of the copies is left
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
	problems = slices.Concat(problems, loneSite(state.Nodes), found.copyProblems(), found.furtherCopies())
	for _, text := range state.Problems {
		add(checkNoCommits, "%s", text)
	}
	if found.stranded != "" {
		add(checkServer, "%s", found.stranded)
	}
	for _, text := range slices.Concat(found.troubles, unserved(state), unreached(state)) {
		add(checkServer, "%s", text)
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
			problems = append(problems, storeDown(n.Node, status))
		case !n.Up && n.Node.Role == api.Role_ROLE_MATCHMAKER:
			if !n.Node.Draining {
				add(checkVote, "%s does not vote: %s", name, cmp.Or(found.abstaining[n.Node.Name], "it is down or behind"))
			}
		case n.Node.Role == api.Role_ROLE_SITE_CACHE: // see findWarnings
			continue
		case !n.Up && !hasStandIn(state, n.Node):
			add(checkServer, "%s is down, and no other takes its place", name)
		}
		if !n.Up {
			continue
		}
		if n.Node.Draining && n.Node.Name == group.Leader {
			add(checkServer, "%s is draining, and still leads", name)
		}
		problems = append(problems, reported(n.Node, status)...)
		problems = append(problems, savesInDoubt(state, n)...)
		// One full store among roomy ones needs nobody. With no room at all, its index is at risk.
		if n.Node.Role == api.Role_ROLE_STORE && nearlyFull(status) && (status.GetFreeBytes() == 0 || !roomElsewhere(state)) {
			add(checkStoreSpace, "%s is nearly full: %s is left", name, units.Size(status.GetFreeBytes()).Human())
		}
		if expires := time.UnixMilli(status.GetCertificateExpiresMs()); status != nil && expires.Sub(now) < certificateWarning {
			add(checkCertificate, "the certificate of %s expires on %s", name, expires.UTC().Format(time.DateOnly))
		}
	}
	return problems
}

// storeDown takes what the store last said of itself, if that is known.
func storeDown(store *api.Node, status *api.NodeStatus) problem {
	state := "is down"
	if status.GetHoldings() == "" && len(status.GetProblems()) > 0 {
		state += " (" + status.GetProblems()[0] + ")"
	}
	return problem{check: checkSingleCopy, text: fmt.Sprintf("store %s %s, so the outputs on it lack a copy until the others have repaired them", store.GetName(), state)}
}

// reported is what a server says against itself.
func reported(n *api.Node, status *api.NodeStatus) (problems []problem) {
	name := n.GetRole().Word() + " " + n.GetName()
	if status.GetSingleCopies() > 0 {
		problems = append(problems, problem{check: checkSingleCopy, text: fmt.Sprintf("%s holds %d outputs that have one copy", name, status.GetSingleCopies())})
	}
	if left := status.GetUnhandedSaves(); left > 0 && n.GetDraining() {
		problems = append(problems, problem{check: checkServer, text: fmt.Sprintf("%s is draining, and has yet to hand %d saves and finished pieces to the stores", name, left)})
	}
	for _, text := range status.GetProblems() {
		problems = append(problems, problem{check: checkServer, text: name + ": " + text})
	}
	return problems
}

func nearlyFull(status *api.NodeStatus) bool {
	return status.GetFull() || placement.SpaceOf(status).BelowReserve() < 0
}

// roomElsewhere reports whether the stores that are not nearly full can give new outputs their two copies, at two sites if the stores have that many.
func roomElsewhere(state *api.GridState) bool {
	return placement.Suffice(placement.Roomy(state.Nodes, 0), placement.Stores(state.Nodes))
}

// loneSite says why nothing commits though two stores are up.
func loneSite(nodes []*api.NodeState) []problem {
	up := placement.Stores(nodes, (*api.NodeState).GetUp)
	if len(up) < placement.Least || placement.Suffice(up, placement.Stores(nodes)) {
		return nil
	}
	return []problem{{check: checkNoCommits, text: fmt.Sprintf("the only stores that are up are at site %s, and no job commits until a second site has its output: "+
		"bring back a store of another site, or add one. To go on with one site, drain the stores of the others. "+
		"If there were three sites or more, you must also give those stores up for good, with `tess admin quorum lost NAME`", up[0].GetSite())}}
}

// findWarnings says what one more fault would make a problem. That fails no check: a store can still be restarted or upgraded safely.
func findWarnings(nodes []*api.NodeState, policy placement.Policy) (warnings []string) {
	for _, n := range nodes {
		switch {
		case n.Node.Role != api.Role_ROLE_SITE_CACHE:
		case !n.Up:
			warnings = append(warnings, fmt.Sprintf("site-cache %s is down, so site %s reads past it", n.Node.Name, n.Node.Site))
		default:
			for _, p := range reported(n.Node, n.Status) {
				warnings = append(warnings, p.text)
			}
		}
	}
	if text := placement.Exposure(placement.Stores(nodes)); text != "" {
		warnings = append(warnings, text)
	}
	short := policy.Shortfall(nodes)
	if short == 0 {
		return warnings
	}
	return append(warnings, fmt.Sprintf("the stores could not absorb the loss of one: the others would lack room to copy %s of outputs again; add a store, or free space", units.Size(short).Human()))
}

// furtherCopies says what keeps the stores' counts from showing that each object has as many copies as the settings ask.
func (e evidence) furtherCopies() (problems []problem) {
	if len(e.stores.stores) == 1 { // the matchmakers of a new grid are checked before any joins
		return []problem{{check: checkNoCommits, text: "the grid has one store, and no job commits until two have its output: add another"}}
	} else if e.policy.Copies <= placement.Least {
		return nil
	}
	if n := len(placement.Staying(e.stores.stores)); n < e.policy.Copies {
		return []problem{{check: checkSingleCopy, text: fmt.Sprintf("the settings ask for %d copies, and only %d stores are staying", e.policy.Copies, n)}}
	}
	for _, store := range e.stores.stores {
		switch s := e.stores.answers[store.GetName()].Standing; {
		case s == nil || s.Surveyed == nil: // each is named elsewhere
		case s.Copies == 0:
			problems = append(problems, problem{check: checkSingleCopy, text: "store " + store.GetName() + " is of an older release, which keeps two copies: upgrade it"})
		case s.Copies != e.policy.Copies:
			problems = append(problems, problem{check: checkSingleCopy, counting: true, text: "store " + store.GetName() + " is still making the further copies that the settings ask for"})
		}
	}
	return problems
}

// copyProblems says what keeps the stores' own counts of single copies from being the whole truth.
func (e evidence) copyProblems() (problems []problem) {
	switch {
	case !e.stores.complete(): // each that is down is named as such
		return nil
	case !e.stores.surveyed():
		return e.stores.uncounted()
	case e.audit == nil:
		return []problem{{check: checkSingleCopy, counting: true, text: "the leader is still comparing the committed outputs with what the stores hold"}}
	}
	for _, store := range e.stores.stores {
		if s := e.stores.answers[store.GetName()].Standing; s != nil && s.Lost > 0 {
			problems = append(problems, problem{check: checkLost, text: fmt.Sprintf("no store has a good copy of %d objects that store %s found damaged", s.Lost, store.GetName())})
		}
	}
	return slices.Concat(e.audit.problems(), problems, e.stores.unread())
}

func (a *audit) problems() (problems []problem) {
	add := func(c check, format string, args ...any) {
		problems = append(problems, problem{check: c, text: fmt.Sprintf(format, args...)})
	}
	for _, line := range describeLost(a.lost) {
		add(checkLost, "%s", line)
	}
	if n := len(a.single); n > 0 {
		// A store that still has a tombstone from before a restore counts as a copy, and can make no other.
		const named = 5
		add(checkSingleCopy, "%d committed outputs have one copy, or all at one site, such as %s. If that lasts after a restore, they were removed after the backup: remove them again",
			n, strings.Join(storeclient.Keys(a.single[:min(n, named)]), ", "))
	}
	if a.unlisted > 0 {
		add(checkSingleCopy, "%d more committed outputs have one copy or none", a.unlisted)
	}
	if a.unread > 0 {
		add(checkSingleCopy, "the stores did not give the records of some old tasks' jobs, so the copies of their outputs have not been counted")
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

// unserved names the sites that lend, and whose region has no cache or is about to lose its last relay.
// A last cache may be drained, since that is how it hands its saves over before it is replaced.
// A site that was drained or moved still needs the relays through which its jobs run.
func unserved(state *api.GridState) (texts []string) {
	for _, site := range state.Sites {
		lends := site.Pilots > 0 && !site.Draining && site.Region != ""
		isCache := func(n *api.NodeState) bool { return n.Node.Role == api.Role_ROLE_CACHE && n.Node.Region == site.Region }
		if lends && !slices.ContainsFunc(state.Nodes, isCache) {
			texts = append(texts, fmt.Sprintf("site %s has pilots, and region %s has no cache: add one, or drain the site", site.Name, site.Region))
		}
		if lends && losesRelays(state, site.Region) {
			texts = append(texts, fmt.Sprintf("site %s has pilots, and region %s has no relay that is up and not draining: add one, or drain the site", site.Name, site.Region))
		}
		for _, region := range slices.Sorted(maps.Keys(site.BusyPilots)) {
			if (!lends || region != site.Region) && losesRelays(state, region) {
				texts = append(texts, fmt.Sprintf("site %s still runs jobs through region %s, which has no relay that is up and not draining: let them end", site.Name, region))
			}
		}
	}
	return texts
}

// losesRelays reports whether a region has a relay that is draining, and none that stays and is up.
func losesRelays(state *api.GridState, region string) (leaving bool) {
	for _, n := range state.Nodes {
		switch {
		case n.Node.Region != region || n.Node.Role != api.Role_ROLE_RELAY:
		case n.Node.Draining:
			leaving = true
		case n.Up:
			return false
		}
	}
	return leaving
}
