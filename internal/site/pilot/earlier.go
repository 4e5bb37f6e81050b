package pilot

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
)

// fetchEarlier is an earlier.Fetcher. It waits only a lease for stores that are away, since the steps can be run instead.
func (p *Pilot) fetchEarlier(ctx context.Context, o *api.Offer, dir string, names ...string) (m *parcel.Manifest, err error) {
	stores := *p.stores
	stores.GiveUpAfter = p.uplink.lease()
	look := func(ctx context.Context) (err error) {
		m, err = stores.Manifest(ctx, o.GetCapability(), o.GetStored())
		return err
	}
	if err = p.offers.glance(ctx, p.uplink.lease(), p.health.mayPark.Load(), look); err != nil {
		return nil, err
	}
	if len(names) > 0 {
		m, err = stores.Extract(ctx, o.GetCapability(), o.GetStored(), dir, names...)
	} else if m == nil {
		err = look(ctx)
	}
	if errors.Is(err, storeclient.ErrUnreachable) {
		p.offers.missed.Store(new(time.Now()))
	}
	return m, err
}

// offers keeps job after job from holding a slot while it waits for the same stores.
type offers struct {
	missed atomic.Pointer[time.Time] // when they were last waited for in vain
}

// glancesPerLease gives a glance three seconds by default.
const glancesPerLease = 20

// glance fails if the stores are likely to be away, and a brief look does not show otherwise. With alone, the region hears no leader.
func (o *offers) glance(ctx context.Context, lease time.Duration, alone bool, look func(context.Context) error) error {
	if missed := o.missed.Load(); missed == nil || !alone && time.Since(*missed) > lease {
		o.missed.CompareAndSwap(missed, nil)
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, lease/glancesPerLease)
	defer cancel()
	err := look(brief)
	if err != nil && brief.Err() != nil && ctx.Err() == nil {
		return storeclient.ErrUnreachable
	}
	return err
}
