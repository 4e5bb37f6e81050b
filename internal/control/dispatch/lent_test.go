package dispatch

import (
	"testing"

	"example.org/tess/api"
)

func TestLentHoursWaitWhileTheStoresCouldNotKeepThem(t *testing.T) {
	unkept, s := true, &site{name: "s", lent: 120}
	g := &generation{Config: Config{Unkept: func() bool { return unkept }}, settings: &api.Settings{LeaseS: 60}}
	ss := &sites{generation: g, byName: map[string]*site{"s": s}}
	if ss.sweep(); len(g.pending.ops) > 0 {
		t.Errorf("logged %v", g.pending.ops)
	}
	unkept = false
	if ss.sweep(); len(g.pending.ops) != 1 || g.pending.ops[0].GetLent().GetCoreS() != 120 {
		t.Errorf("then logged %v", g.pending.ops)
	}
}
