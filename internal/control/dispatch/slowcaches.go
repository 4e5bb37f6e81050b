package dispatch

import (
	"fmt"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// A region's caches are too slow if one has lately given fullLoad of what it can, while stalledShare of the busy cores wait for data.
const fullLoad, stalledShare = 0.8, 0.1

func slowCaches(regions []*api.RegionState, caches map[string]*cache) (warnings []string) {
	full, rate := map[string][]string{}, map[string]float64{}
	for _, c := range caches {
		if !c.down && c.stats.GetServeLoad() >= fullLoad {
			full[c.region] = append(full[c.region], c.name)
			rate[c.region] += c.stats.GetServeBytesPerS()
		}
	}
	for _, r := range regions {
		names, busy := slices.Sorted(slices.Values(full[r.GetName()])), r.GetCoresComputing()+r.GetCoresStalled()
		if len(names) > 0 && float64(r.GetCoresStalled()) > stalledShare*float64(busy) {
			warnings = append(warnings, fmt.Sprintf("region %s's caches are too slow for its slots: %d of %d busy cores wait for data, and %s can serve no more than %s/s; add flash, disks or caches",
				r.GetName(), r.GetCoresStalled(), busy, strings.Join(names, ", "), units.Size(rate[r.GetName()]).Human()))
		}
	}
	return warnings
}
