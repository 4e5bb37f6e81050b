package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A pilot that is alive but gets nowhere says so, and gets no work meanwhile. Attempts that stay stuck on it become
// orphans, as a silent pilot's do: they are given up only when another pilot takes their jobs.

const (
	// stuckForLeases is how long an attempt is left to a pilot that has said that it is stuck.
	stuckForLeases = 2
	// blindMoves is how often a job may move for want of stores while no job commits anywhere. The next pilot may be cut off too.
	blindMoves = 2
	// troubledShown is how many such pilots get a line each among the grid's problems.
	troubledShown = 5
)

// troubleWords continues a sentence about a pilot.
func troubleWords(t api.Trouble) string {
	switch t {
	case api.Trouble_TROUBLE_DISK:
		return "has a disk that takes no writes"
	case api.Trouble_TROUBLE_STORES:
		return "cannot reach any store"
	default:
		return "cannot work"
	}
}

// hearTrouble notes whether p now says that it gets nowhere.
func (r *reconciler) hearTrouble(p *pilot) {
	switch trouble := p.request.GetTrouble(); {
	case trouble == api.Trouble_TROUBLE_UNSPECIFIED:
		delete(r.troubled, p)
	case !r.troubled[p]:
		r.troubled[p] = true
		r.Node.Log.Warn("a pilot gets no work, since it "+troubleWords(trouble), "site", p.site.name, "pilot", p.name)
	}
}

// hearStuck notes whether a is held up by its pilot's trouble, and offers its job to others if that lasts.
func (r *reconciler) hearStuck(a *attempt, h *api.Held) {
	trouble := a.pilot.request.GetTrouble()
	if !h.GetStuck() || trouble == api.Trouble_TROUBLE_STORES && r.storesUp < 2 {
		a.stuckSince, a.stuck = 0, api.Trouble_TROUBLE_UNSPECIFIED
		return
	}
	if a.stuckSince == 0 {
		a.stuckSince = r.now
	}
	if a.stuck == api.Trouble_TROUBLE_UNSPECIFIED && r.now >= a.stuckSince+stuckForLeases*r.lease() && r.worthMoving(a, trouble) {
		a.stuck = trouble
		r.orphanAttempt(a)
	}
}

// worthMoving reports whether another pilot may do better. Where all are cut off alike, a finished job keeps its output.
func (r *reconciler) worthMoving(a *attempt, trouble api.Trouble) bool {
	if trouble != api.Trouble_TROUBLE_STORES || r.lastCommit > a.stuckSince {
		return true
	}
	j := r.job(a.id.JobID)
	if j == nil {
		return false
	}
	moves := 0
	for _, run := range j.Piece(a.id.Piece, a.end).Earlier {
		if run.GetAttempt().GetReason() == stuckReason(trouble) {
			moves++
		}
	}
	return moves < blindMoves
}

func stuckReason(t api.Trouble) string { return "its pilot " + troubleWords(t) }

// giveUp ends an orphan. One that was stuck is its machine's fault, so that its job keeps away from there.
func (r *reconciler) giveUp(a *attempt) {
	if a.stuck == api.Trouble_TROUBLE_UNSPECIFIED {
		r.lose(a, "its pilot fell silent")
		return
	}
	a.diskFault = true
	r.end(a, &queue.Op{Report: &api.Report{Id: wireID(a.id), Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT, Reason: stuckReason(a.stuck), Usage: a.usage}})
}

// troubles has a line for each of the first pilots that get nowhere, and one for the rest.
func (r *reconciler) troubles() (lines []string) {
	pilots := slices.SortedFunc(maps.Keys(r.troubled), func(a, b *pilot) int { return strings.Compare(a.name, b.name) })
	for i, p := range pilots {
		if i == troubledShown {
			return append(lines, fmt.Sprintf("%d more pilots have such trouble", len(pilots)-i))
		}
		lines = append(lines, fmt.Sprintf("pilot %s at %s %s, so it gets no work", p.name, p.site.name, troubleWords(p.request.GetTrouble())))
	}
	return lines
}
