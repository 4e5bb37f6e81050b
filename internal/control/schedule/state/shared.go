package state

import (
	"cmp"
	"slices"
)

// ShareLinks sets each region's caps: its own, or its part of a link that it shares.
func (s *Grid) ShareLinks() {
	for _, r := range s.Regions {
		r.Limit, r.outLimit, r.leaving, r.leftAt = s.Config.Links[r.Name], s.Config.Links[r.Name], s.Leaving(r), s.Now
	}
	for _, l := range s.Config.SharedLinks {
		behind := slices.DeleteFunc(slices.Clone(s.Regions), func(r *Region) bool { return !slices.Contains(l.Regions, r.Name) })
		own := func(r *Region) float64 { return cmp.Or(s.Config.Links[r.Name], l.Rate) }
		weight := func(r *Region) float64 { return r.Capacity() + 1 }
		slices.SortStableFunc(behind, func(a, b *Region) int { return cmp.Compare(own(a)/weight(a), own(b)/weight(b)) })
		// part is what r would have beside the regions that are using the link, by their cores and within their own caps.
		part := func(r *Region, uses func(*Region) bool) (rate float64) {
			users := slices.DeleteFunc(slices.Clone(behind), func(o *Region) bool { return o != r && !uses(o) })
			left, weights := l.Rate, 0.0
			for _, o := range users {
				weights += weight(o)
			}
			for _, o := range users[:slices.Index(users, r)+1] {
				rate = min(own(o), left*weight(o)/weights)
				left, weights = left-rate, weights-weight(o)
			}
			return rate
		}
		for _, r := range behind {
			r.Limit = part(r, func(o *Region) bool { return o.Ordered > 0 || o.Backlog() > 0 })
			r.outLimit = part(r, func(o *Region) bool { return o.leaving > 0 || o.Uploads > l.Rate/float64(4*len(behind)) })
		}
	}
}
