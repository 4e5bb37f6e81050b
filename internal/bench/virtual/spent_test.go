package virtual

import (
	"math"
	"testing"

	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/spent"
)

// The census is a sample, and the tally is exact.
func TestWhereTheTimeWentAgreesWithTheTally(t *testing.T) {
	t.Parallel()
	s, err := generate.Generate("real-night", 3, generate.Options{Scale: 0.1})
	if err != nil {
		t.Fatal(err)
	}
	plain, err := Run(t.Context(), s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), s, Options{Table: true})
	if err != nil {
		t.Fatal(err)
	}
	if r.FinishS != plain.FinishS || r.SlotS != plain.SlotS {
		t.Errorf("looking changed the night: %v s against %v", r.FinishS, plain.FinishS)
	}
	table := r.Table
	share := func(uses ...spent.Use) (sum float64) {
		for _, u := range uses {
			sum += table.Uses[u].Bulk*table.BulkSlotS + table.Uses[u].Tail*table.TailSlotS
		}
		return sum / (table.BulkSlotS + table.TailSlotS)
	}
	all := r.SlotS.Computing + r.SlotS.Redone + r.SlotS.Stalled + r.SlotS.Idle
	for name, pair := range map[string][2]float64{
		"computing": {share(spent.Computing), r.SlotS.Computing / all},
		"stalled":   {share(spent.Cache, spent.Link, spent.Origin), r.SlotS.Stalled / all},
		"idle":      {share(spent.Starting, spent.FullLink, spent.FreeLink, spent.Held, spent.NoFit, spent.NoJob), r.SlotS.Idle / all},
	} {
		if math.Abs(pair[0]-pair[1]) > 0.01 {
			t.Errorf("%s is %.3f of the table and %.3f of the tally", name, pair[0], pair[1])
		}
	}
	if len(table.Last) == 0 || table.Last[0].CommittedS != r.FinishS {
		t.Fatalf("the night ended at %v, and its last jobs are %+v", r.FinishS, table.Last)
	}
	for _, l := range table.Last {
		sum := l.SubmittedS + l.QueuedS + l.DataS + l.WorkS + l.SlowS + l.LostS + l.SendingS
		if math.Abs(sum-l.CommittedS) > 1e-6 || min(l.QueuedS, l.DataS, l.WorkS, l.LostS, l.SendingS) < -1e-6 {
			t.Errorf("these times are negative, or do not add up: %+v", l)
		}
	}
}
