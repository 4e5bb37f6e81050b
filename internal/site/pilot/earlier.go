package pilot

import (
	"context"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
)

// fetchEarlier is an earlier.Fetcher. It waits only a lease for stores that are away, since the steps can be run instead.
func (p *Pilot) fetchEarlier(ctx context.Context, o *api.Offer, dir string, names ...string) (*parcel.Manifest, error) {
	stores := *p.stores
	stores.GiveUpAfter = p.uplink.lease()
	if len(names) == 0 {
		return stores.Manifest(ctx, o.GetCapability(), o.GetStored())
	}
	return stores.Extract(ctx, o.GetCapability(), o.GetStored(), dir, names...)
}
