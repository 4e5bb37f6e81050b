package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/dial"
)

const (
	// By default a pass takes no longer than this, however large the store, and a small store's is at leastScrubRate.
	scrubPass      = 7 * 24 * time.Hour
	leastScrubRate = 50 << 20
	// With two copies, rot that is unseen leaves one. So a pass takes only this long, as far as leastScrubRate for each disk allows.
	hurriedPass = 24 * time.Hour
	// A small object costs the scrub as much as this many bytes, which bounds its seeks too.
	leastScrubCost = 32 << 10
	scrubBurst     = 1 << 20
	restLeases     = 5 // between passes
	// Damage comes in clusters, so from a find until a clean pass the scrub runs this much faster.
	alarmFactor = 8
)

func scrubCost(u packs.Usage) int64 { return max(u.Bytes, u.Objects*leastScrubCost) }

func (s *server) scrubRate(u packs.Usage) int64 {
	return cmp.Or(s.cfg.ScrubRate, usualScrubRate(u, len(s.cfg.Disks), placement.Of(s.Directory())))
}

func usualScrubRate(u packs.Usage, disks int, policy placement.Policy) int64 {
	rate := max(leastScrubRate, scrubCost(u)/int64(scrubPass.Seconds()))
	if policy.Copies > placement.Least {
		return rate
	}
	return max(rate, min(scrubCost(u)/int64(hurriedPass.Seconds()), int64(disks)*leastScrubRate))
}

// scrub reads every object over and over. Once a bad one is dropped, the other holder is asked to send it again.
func (s *server) scrub(ctx context.Context) error {
	limiter, lossesAtStart := rate.NewLimiter(leastScrubRate, scrubBurst), uint64(0)
	pace := func(r io.Reader) io.Reader { return pacedReader{ctx, r, limiter} }
	// The place is kept so that a store which restarts often still reaches the end. It is only a hint.
	bookmark := filepath.Join(s.Dir, "scrub-v1.json")
	var after packs.ID
	var marking errgroup.Group // aside, or a folder that hangs would stop the scrub of every disk
	marking.SetLimit(1)
	defer marking.Wait() //nolint:errcheck // it is only a hint
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	if text, err := os.ReadFile(bookmark); err == nil {
		_ = json.Unmarshal(text, &after)
	}
	// After a crash the index may list deleted objects, whose bytes are gone.
	for tries := 1; !s.caughtUp.Load() && ctx.Err() == nil; tries++ {
		_ = dial.Pause(ctx, tries, time.Second) // the loop checks ctx
	}
	for ctx.Err() == nil {
		objects, err := s.disk.List(after, surveyBatch)
		usage, _ := s.disk.Usage() // status reports a disk that cannot be measured
		var reading errgroup.Group
		reading.SetLimit(max(len(s.cfg.Disks), 1)) // one reader would go no faster than one disk
		for _, o := range objects {
			limit := rate.Limit(s.scrubRate(usage))
			if s.disk.Losses() > lossesAtStart {
				limit *= alarmFactor
			}
			if limiter.SetLimit(limit); limiter.WaitN(ctx, int(max(leastScrubCost-o.Size, 0))) != nil {
				break
			}
			reading.Go(func() error {
				if err := s.disk.Check(o.ID, pace); err != nil && !errors.Is(err, packs.ErrNotFound) && ctx.Err() == nil {
					warnings.Do(func() { s.Log.Warn("cannot verify an object", "object", o.Key, "error", err) })
				}
				s.scrubbedBytes.Add(float64(o.Size))
				return nil
			})
			after = o.ID
		}
		if _ = reading.Wait(); ctx.Err() != nil { // none fails
			break
		}
		done := err != nil || len(objects) < surveyBatch
		if done {
			after = packs.ID{}
			if err := s.disk.Rescan(); err != nil {
				s.Log.Warn("cannot go through the packs that were unreadable", "error", err)
			}
		}
		text, _ := json.Marshal(after)
		marking.TryGo(func() error { return os.WriteFile(bookmark, text, 0o600) })
		if losses := s.disk.Losses(); done && losses > lossesAtStart {
			lossesAtStart = losses
		} else if done {
			select {
			case <-ctx.Done():
			case <-time.After(restLeases * s.Directory().Lease()):
			}
		}
	}
	return nil
}

type pacedReader struct {
	ctx     context.Context
	r       io.Reader
	limiter *rate.Limiter
}

func (p pacedReader) Read(buf []byte) (int, error) {
	buf = buf[:min(len(buf), scrubBurst)]
	if err := p.limiter.WaitN(p.ctx, len(buf)); err != nil {
		return 0, err
	}
	return p.r.Read(buf)
}
