package pilot

import (
	"context"
	"fmt"
	"slices"

	"example.org/tess/internal/site/fence"
)

// barred lists what jobs must not connect to.
func (cfg *Config) barred() (fence.Barred, error) {
	if cfg.Unbarred {
		return cfg.Barred, nil
	}
	barred := slices.Concat(cfg.Barred, fence.Metadata())
	if cfg.Cloud == nil {
		return barred, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*checkTime)
	defer cancel()
	moved, err := cfg.Cloud.Moved(ctx)
	if err != nil {
		return nil, fmt.Errorf("find the metadata service, to keep jobs from it: %w", err)
	}
	return append(barred, moved...), nil
}

// unfenced says why the pilot must not work here, if it knows of something to keep jobs from and cannot.
// Jobs that are not isolated are trusted with all that the pilot's account has.
func (p *Pilot) unfenced() error {
	switch why := p.boxes.Fencing(); {
	case why != nil && len(p.cfg.Barred) > 0:
		return fmt.Errorf("jobs cannot be kept from what --bar names: %w", why)
	case why != nil && p.cfg.Cloud != nil && !p.cfg.Unbarred && p.boxes.Isolation() == nil:
		return fmt.Errorf("jobs cannot be kept from the cloud's metadata service (%w); use a newer kernel, or --lend-metadata if the machine has no credentials there", why)
	}
	return nil
}
