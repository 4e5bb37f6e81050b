package datasets

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/record"
)

// Warmth adds up how much of some files each region holds.
type Warmth struct {
	Live  Live // nil for files that do not exist yet
	files []uint64
	sizes []int64
	bytes map[string]int64
}

// NewWarmth returns a sum of no files.
func (svc *Service) NewWarmth() *Warmth {
	w := &Warmth{Live: svc.Live, bytes: map[string]int64{}}
	for _, region := range svc.Front.Directory().GetLayout().GetRegions() {
		w.bytes[region.GetName()] = 0
	}
	return w
}

// Add asks the dispatcher in chunks, so that it is never away from matching for long.
func (w *Warmth) Add(ctx context.Context, file uint64, size int64) {
	w.files, w.sizes = append(w.files, file), append(w.sizes, size)
	if len(w.files) == 10_000 {
		w.Total(ctx)
	}
}

// Total returns the bytes by region.
func (w *Warmth) Total(ctx context.Context) map[string]int64 {
	if len(w.files) > 0 && w.Live != nil {
		for region, bytes := range w.Live.WarmBytes(ctx, w.files, w.sizes) {
			w.bytes[region] += bytes
		}
	}
	w.files, w.sizes = nil, nil
	return w.bytes
}

// PickRegion checks a region's name, or chooses one that has a cache.
func PickRegion(directory *api.Directory, region string) (string, error) {
	if region != "" && directory.Region(region) == nil {
		return "", record.Refuse(record.ErrInvalid, "there is no region %q: see `tess grid`", region)
	}
	caches := directory.Servers(api.Role_ROLE_CACHE, region)
	if len(caches) == 0 {
		return "", record.Refuse(record.ErrTooEarly, "there is no cache to read through: see `tess grid`")
	}
	return caches[0].GetRegion(), nil
}

// WarmDataset implements api.DatasetsHandler.
func (svc *Service) WarmDataset(ctx context.Context, req *api.WarmDatasetRequest) (*api.Dataset, error) {
	h, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (*catalog.Header, error) { return Find(ctx, r, req.GetName()) })
	if err != nil {
		return nil, err
	}
	defer svc.Live.Foresee() // the request may be logged even if the caller has gone
	result, err := svc.Front.ProposeCatalog(ctx, &catalog.Command{Kind: &catalog.Command_Warm{Warm: h.Ref()}})
	return result.Dataset, err
}
