package logtail

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/api"
)

// A Verdict says how much a restore can claim for the state that it has found.
type Verdict struct {
	// Whole says that the state has all that anybody was told, unless more stores have been harmed than the promises cover.
	// Otherwise the grid may well have gone further, and what was under way is begun anew.
	Whole bool
	// Unsure names the stores that are lost, or have restarted since a leader last vouched for them.
	Unsure []string
	// Proven says that the state is Whole, and that the Unsure could not have confirmed an entry by themselves.
	Proven bool
	// Exact says that it is Proven with every store heard. Otherwise numbers are skipped.
	Exact bool
}

// An inquest is all that a restore has heard.
type inquest struct {
	Options
	stores   []*api.Node // those of the newest directory, and any that a bystander has added
	heard    map[string]*api.TailStanding
	others   bystanders
	poisoned bool // the state is short of the log on purpose
	led      bool // some store has a leader at work, so the others may be ahead for no bad reason
}

// lost counts the grid's stores that are declared lost.
func (q inquest) lost() int {
	return len(slices.DeleteFunc(slices.Clone(q.stores), func(n *api.Node) bool { return !slices.Contains(q.Without, n.Name) }))
}

// judge weighs the furthest state. It refuses while the operator could still find more, or has yet to accept a loss.
func (q inquest) judge(found source) (Verdict, error) {
	// Two stores had every confirmed entry, so the log of one may be missing.
	empty, forked, ahead := emptied(q.heard), found.forkedFrom(q.heard), q.others.pastState(found)
	missing, hasLog := q.lost()+len(empty), len(furthest(q.heard)) > 0
	if q.led || q.poisoned {
		ahead = nil
	}
	believed := slices.DeleteFunc(slices.Clone(ahead), func(name string) bool { return slices.Contains(q.Without, name) })
	switch {
	case q.BackupOnly || !found.ledger.GetRequired():
	case len(forked) > 0:
		return Verdict{}, fmt.Errorf("the stores' logs have forked, so each may lack what users were told by the other: the furthest is on %s, and another is on %s. "+
			"Copy their folders, and then give --without with the names of the side to give up", strings.Join(furthest(q.heard), ", "), strings.Join(forked, ", "))
	case missing > 1 && len(empty) > 0:
		return Verdict{}, fmt.Errorf("these stores have lost their copy of the log, and may have had the newest of what users were told: %s. "+
			"Start them on their own disks if those exist. Otherwise give --without %s, which may forget confirmed work",
			strings.Join(empty, ", "), strings.Join(slices.Concat(q.Without, empty), ","))
	case !hasLog && q.lost() < 2:
		return Verdict{}, errors.New("no store that answers has the log that followed this backup. Give --store ADDRESS if others have joined since, or --backup-only if the log is lost")
	case len(believed) > 0 && missing < 2:
		return Verdict{}, fmt.Errorf("these servers know of confirmed changes that no store which answers has, so some store runs on an old folder or is unknown: %s. "+
			"Start the stores on their newest disks, or give --store ADDRESS. Otherwise give --without %s, which forgets confirmed work",
			strings.Join(believed, ", "), strings.Join(slices.Concat(q.Without, believed), ","))
	}
	v := Verdict{Whole: missing <= 1 && len(q.stores) > 1 && hasLog && len(forked)+len(ahead) == 0 && !q.poisoned && found.ledger.GetRequired()}
	o := newOffice(found.at, found.ledger, false)
	o.list(q.stores, 0)
	unsure := func(s *store) bool {
		return q.heard[s.node.Name] == nil || o.worth(s.node.Name, q.heard[s.node.Name]) < current
	}
	v.Unsure = slices.DeleteFunc(slices.Sorted(maps.Keys(o.stores)), func(name string) bool { return !unsure(o.stores[name]) })
	v.Proven = v.Whole && !o.twoZones(unsure)
	v.Exact = v.Proven && q.lost() == 0
	return v, nil
}
