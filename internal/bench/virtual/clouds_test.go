package virtual

import (
	"testing"

	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/scenario"
)

// The bound counts each machine only while the scenario has it up.
func TestFactoriesMoveMachinesAndAddNone(t *testing.T) {
	for _, name := range []string{"night", "faults"} {
		s, err := generate.Generate(name, 1, generate.Options{})
		if err != nil {
			t.Fatal(err)
		}
		moves, up, moved := s.Timeline(), map[string]bool{}, 0
		r, err := Run(t.Context(), s, Options{Factories: true, oracle: func(w *world) {
			for ; len(moves) > 0 && moves[0].TimeS <= w.now; moves = moves[1:] {
				for _, node := range moves[0].Nodes {
					up[node] = moves[0].Action == scenario.Join || up[node] && !moves[0].Stops()
				}
			}
			for _, listed := range s.Pilots {
				p := w.pilots[listed.Name]
				if p.id != 0 && !up[p.Name] && w.clouds.of[p] != nil {
					t.Fatalf("%s: at %.1f s, %s runs and the scenario has it down", name, w.now, p.Name)
				}
				if p.Site != listed.Site {
					moved++
				}
			}
		}})
		if err != nil || !r.Finished || r.OverBound < 1 || moved == 0 {
			t.Errorf("%s: %v, with machines away from their sites for %d steps: %+v", name, err, moved, r)
		}
	}
}
