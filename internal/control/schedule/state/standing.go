package state

// Room in a cache and a link's budget for streams are taken by jobs before they start. A job's standing says how soon it could use them,
// and it may take them from any job of a lower one. It is not forecast, but seen: busy machines, a cap or a spent share all show
// as few of a feed's jobs running.

// A Standing is that of a job in one region.
type Standing uint8

// In rising order.
const (
	Distant  Standing = iota
	Next              // its feed has inputs in place for no more jobs than it runs
	Starting          // it fits an idle slot, or runs
)

// Standing returns that of j, which waits, in r.
func (s *Grid) Standing(j *Job, r *Region) Standing {
	others := j.Feed.placed
	if j.Home != nil {
		others--
	}
	switch {
	case s.FitsIdle(j, r):
		return Starting
	case others <= j.Feed.running:
		return Next
	}
	return Distant
}

// Misses are the bytes a second that streaming jobs will ask for, by their standing when they booked them.
type Misses [Starting + 1]float64

// Before sums those that a job of some standing must leave alone.
func (m *Misses) Before(st Standing) (load float64) {
	for _, booked := range m[st:] {
		load += booked
	}
	return max(load, 0)
}
