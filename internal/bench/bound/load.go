package bound

import "example.org/tess/internal/bench/scenario"

// Load reads a scenario's folder and computes its bounds afresh, since the folder may have been edited after bounds.json was written.
func Load(dir string) (*scenario.Scenario, error) {
	s, err := scenario.Load(dir)
	if err == nil {
		s.Bounds = Of(s)
	}
	return s, err
}
