package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/api"
)

// A pilot that is alive but gets nowhere says so, and gets no work meanwhile. Attempts that stay stuck on it become
// orphans, as a silent pilot's do: they are given up only when another pilot takes their jobs.

const (
	// stuckForLeases is how long an attempt is left to a pilot that has said that it is stuck.
	stuckForLeases = 2
	// mostReprieves bounds how long pilots that keep falling ill and recovering can hold up another's job.
	mostReprieves = 10
	// troubledShown is how many such pilots get a line each among the grid's problems.
	troubledShown = 5
)

// troubleWords continues a sentence about a pilot.
func troubleWords(t api.Trouble) string {
	switch t {
	case api.Trouble_TROUBLE_DISK:
		return "has a disk that takes no writes"
	case api.Trouble_TROUBLE_STORES:
		return "reaches only stores that can take nothing, or cannot reach any store"
	default:
		return "cannot work"
	}
}

// hearTrouble notes whether p now says that it gets nowhere.
func (r *reconciler) hearTrouble(p *pilot) {
	trouble, was := p.request.GetTrouble(), r.ailments[p]
	if trouble == api.Trouble_TROUBLE_UNSPECIFIED {
		delete(r.troubled, p)
		delete(r.ailments, p)
		if was != trouble {
			r.reprieve(p.site, was)
		}
		return
	}
	r.ailments[p] = trouble
	if trouble == api.Trouble_TROUBLE_STORES && r.storesUp == 1 { // no pilot finds a store with a partner, and all go on computing
		delete(r.troubled, p)
	} else if !r.troubled[p] {
		r.troubled[p] = true
		r.Node.Log.Warn("a pilot gets no work, since it "+troubleWords(trouble), "site", p.site.name, "pilot", p.name)
	}
}

// reprieve is for when a pilot of s has recovered from a trouble. Those that shared it are about to notice the same, so
// their attempts are left to them afresh, or the first would take the others' jobs. A disk is shared only within a site.
func (r *reconciler) reprieve(s *site, trouble api.Trouble) {
	stores, healing := trouble == api.Trouble_TROUBLE_STORES, &s.disksHealing
	if stores {
		healing = &r.storesHealing
	}
	if r.now < *healing {
		return
	}
	*healing = r.now + r.lease()/2
	for p := range r.troubled {
		if r.ailments[p] != trouble || !stores && p.site != s {
			continue
		}
		for _, a := range p.attempts {
			if a.stuckSince > 0 && a.reprieves < mostReprieves {
				a.reprieves++
				a.stuckSince, a.stuck, a.movesTo = r.now, api.Trouble_TROUBLE_UNSPECIFIED, nil
				r.withdrawOffer(a)
			}
		}
	}
}

// hearStuck notes whether a is held up by its pilot's trouble, and offers its job to others if that lasts.
func (r *reconciler) hearStuck(a *attempt, h *api.Held) {
	r.hearResult(a, h.GetResultBytes())
	trouble := a.pilot.request.GetTrouble()
	if !h.GetStuck() || trouble == api.Trouble_TROUBLE_STORES && r.storesUp < 2 {
		a.stuckSince, a.stuck, a.movesTo = 0, api.Trouble_TROUBLE_UNSPECIFIED, nil
		return
	}
	if a.stuckSince == 0 {
		a.stuckSince = r.now
	}
	if r.now >= a.stuckSince+stuckForLeases*r.lease() {
		r.offerStuck(a, trouble)
	}
	// No other pilot has taken it, and this one cannot end it. One that is cut off from the stores can.
	if wait := r.settings.GetMaxWaitS(); a.stuck == api.Trouble_TROUBLE_DISK && wait > 0 && r.now >= a.stuckSince+wait {
		r.giveUp(a)
	}
}

// offerStuck brings the offer of a's job up to date: other sites may have committed, or its pilot's trouble may have changed.
func (r *reconciler) offerStuck(a *attempt, trouble api.Trouble) {
	sites, worth := r.whereToMove(a, trouble)
	if !worth {
		trouble = api.Trouble_TROUBLE_UNSPECIFIED
	}
	if trouble != a.stuck || !slices.Equal(sites, a.movesTo) {
		r.withdrawOffer(a)
		a.stuck, a.movesTo = trouble, sites
	}
	if worth {
		r.orphanAttempt(a)
	}
}

// whereToMove reports whether another pilot may do better, and at which sites, if not at all of them.
// Where all that the job may run on are cut off alike, it keeps its output.
func (r *reconciler) whereToMove(a *attempt, trouble api.Trouble) (sites []string, worth bool) {
	if trouble != api.Trouble_TROUBLE_STORES {
		return nil, true
	}
	j := r.job(a.id.JobID)
	if j == nil {
		return nil, false
	}
	piece := j.Piece(a.id.Piece, a.end)
	if may, anywhere := piece.Past().MayLeaveForStores(a.phase != api.Held_PHASE_FETCHING); anywhere || !may {
		return nil, may
	}
	for name, s := range r.sites {
		barred := slices.ContainsFunc(piece.Needs.GetTags(), func(tag string) bool {
			only := api.TagSites(tag)
			return only != nil && !slices.Contains(only, name)
		})
		if s.lastCommit > a.stuckSince && !barred {
			sites = append(sites, name)
		}
	}
	slices.Sort(sites)
	return sites, sites != nil
}

// giveUp ends an orphan. One that was stuck is its machine's fault, so that its job keeps away from there.
func (r *reconciler) giveUp(a *attempt) {
	switch a.stuck {
	case api.Trouble_TROUBLE_UNSPECIFIED:
		r.abort(a, api.Cause_CAUSE_LOST, "its pilot fell silent")
	case api.Trouble_TROUBLE_STORES:
		r.abort(a, api.Cause_CAUSE_NO_STORES, "its pilot "+troubleWords(a.stuck))
	default:
		r.abort(a, api.Cause_CAUSE_MACHINE, "its pilot "+troubleWords(a.stuck))
	}
}

// troubles has a line for each of the first pilots that get nowhere, and one for the rest.
func (r *reconciler) troubles() (lines []string) {
	lines = r.oversizedProblem()
	pilots := slices.SortedFunc(maps.Keys(r.troubled), func(a, b *pilot) int { return strings.Compare(a.name, b.name) })
	for i, p := range pilots {
		if i == troubledShown {
			return append(lines, fmt.Sprintf("%d more pilots have such trouble", len(pilots)-i))
		}
		lines = append(lines, fmt.Sprintf("pilot %s at %s %s, so it gets no work", p.name, p.site.name, troubleWords(p.request.GetTrouble())))
	}
	return lines
}
