package score

import (
	"context"
	"fmt"
	"sync"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/virtual"
)

// A Run is one seed of one row.
type Run struct {
	Row  string `json:"row"`
	Seed uint64 `json:"seed"`
	*virtual.Result
}

// Play runs each row on each seed, so many at once, and hands over each run as it ends. It goes a seed
// at a time, so that what has ended when it is interrupted covers all the rows.
func Play(ctx context.Context, rows []Row, seeds []uint64, atOnce int, o virtual.Options, ended func(Run) error) error {
	var mu sync.Mutex
	return flow.Parallel(ctx, len(rows)*len(seeds), atOnce, func(ctx context.Context, i int) error {
		row, run := rows[i%len(rows)], Run{Row: rows[i%len(rows)].Name, Seed: seeds[i/len(rows)]}
		s, err := generate.Generate(row.Scenario, run.Seed, row.Options)
		if err == nil {
			run.Result, err = virtual.Run(ctx, s, o)
		}
		if err != nil {
			return fmt.Errorf("%s, seed %d: %w", row.Name, run.Seed, err)
		}
		run.UserSlotS = nil // which would be most of a saved run
		mu.Lock()
		defer mu.Unlock()
		return ended(run)
	})
}
