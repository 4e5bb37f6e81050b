package state

import "example.org/tess/internal/control/schedule/spec"

// A cache knows only its own hardware, and a site's link is seldom stated. So the leader adds up what pilots say their jobs have fetched, and for how long
// they waited. Readers who share a server each get what it has to spare, so its limit is all that they got, and one reader's rate more.
//
// Jobs also wait because they read in small steps, and that looks the same. A limit that was learned so steers work, but leaves no slot idle:
// fewer readers would get less, and it would fall without end.

// A delivery is what a region's caches, or a site's link, have been seen to give readers.
type delivery struct {
	bytes, waited float64 // since began
	began         float64
	limit         float64 // 0 is none
	calm          int     // periods since readers last had to wait
}

const (
	// A delivery is measured so many times in a typical job's time.
	deliveryPeriods = 3
	// While readers do not wait, a limit is raised by a tenth in each period, and after so many it is forgotten.
	calmPeriods = 10
)

// Deliver takes word of what v has read so far. One that had to fetch over the region's link says nothing of its caches.
func (s *Grid) Deliver(v *Run, u spec.Usage) {
	bytes, waited := float64(u.Fetched-v.fetched), u.Waited-v.waited
	v.fetched, v.waited = u.Fetched, u.Waited
	if p := v.Pilot; p.Shape != nil && v.Job.Lacked == 0 && bytes >= 0 && waited >= 0 && waited <= s.Now-v.Started {
		for _, d := range []*delivery{&p.Shape.Region.delivery, &p.site.delivery} {
			d.bytes, d.waited = d.bytes+bytes, d.waited+waited
		}
	}
}

// measure ends a period, if it is time to, for some servers that so many cores read from.
func (s *Grid) measure(d *delivery, servers, cores int) {
	span := s.Now - d.began
	if span < min(max(s.Config.Lease, s.Length/deliveryPeriods), 10*s.Config.Lease) {
		return
	}
	rate, readers := d.bytes/span, d.waited/span
	switch {
	case rate > 0 && readers > stalledCores*float64(cores):
		seen := rate * (1 + float64(servers)/readers)
		d.limit, d.calm = max(seen, (d.limit+seen)/2), 0
	case d.limit > 0 && d.calm < calmPeriods:
		d.limit, d.calm = max(d.limit*(1+1.0/calmPeriods), rate), d.calm+1
	default:
		d.limit = 0
	}
	d.bytes, d.waited, d.began = 0, 0, s.Now
}

// least is the lower of two limits, of which either may be none.
func least(a, b float64) float64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// ReadLimit is what r's caches, or if a site is named that one's pilots, are taken to deliver at most; 0 is no known limit.
func (r *Region) ReadLimit(site string) float64 {
	for _, l := range r.sites {
		if l.name == site && site != "" {
			return l.rate
		}
	}
	if site != "" {
		return 0
	}
	return r.serving
}
