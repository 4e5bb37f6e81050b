package logtail

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node"
)

func TestARestoreClaimsNoMoreThanItHasHeard(t *testing.T) {
	nodes := storesAt("a", "b", "c")
	found := source{&api.TailPoint{Group: 1, Term: 4, Index: 9}, &Ledger{Required: true, Roster: rosterOf(nodes...), Reigns: []*Reign{{Term: 2, Index: 1}, {Term: 4, Index: 6}}}}
	shown := func(term, index uint64, left ...uint64) node.Seen {
		return node.Seen{History: &api.History{Newest: &api.Mark{Group: 1 + uint64(len(left)), Term: term, Index: index}, LeftGroups: left}}
	}
	for what, c := range map[string]struct {
		answers, without, want string // f is a store of another history
		cache                  node.Seen
	}{
		"all running":                        {"ccc", "", "exact", shown(4, 9)},
		"one restarted":                      {"crc", "", "exact", shown(2, 5)},
		"one lost":                           {"c-c", "1", "proven", node.Seen{}},
		"one lost and one restarted":         {"c-r", "1", "whole", node.Seen{}},
		"all restarted":                      {"rrr", "", "whole", node.Seen{}},
		"two lost":                           {"c--", "1 2", "short", shown(5, 20)},
		"a fork":                             {"cfc", "", "have forked", node.Seen{}},
		"a cache that is further":            {"rrr", "", "give --without cache", shown(4, 10)},
		"a cache of another history":         {"ccc", "", "give --without cache", shown(2, 7)},
		"a cache that follows later ones":    {"rrr", "", "give --without cache", shown(2, 2, 1)},
		"a cache whose word is done without": {"rrr", "cache", "short", shown(4, 10)},
	} {
		q := inquest{Options: Options{Without: strings.Fields(c.without)}, stores: nodes, heard: map[string]*api.TailStanding{}, others: bystanders{"cache": c.cache}}
		for i, answer := range c.answers {
			at := found.at
			if answer == 'f' {
				at = at.At(2, 7)
			}
			if answer != '-' {
				q.heard[nodes[i].Name] = &api.TailStanding{Leader: at, Committed: at, Last: at, Current: answer == 'c'}
			}
		}
		got := "short"
		switch v, err := q.judge(found); {
		case err != nil:
			got = err.Error()
		case v.Exact:
			got = "exact"
		case v.Proven:
			got = "proven"
		case v.Whole:
			got = "whole"
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("with %s, it says: %s", what, got)
		}
	}
}
