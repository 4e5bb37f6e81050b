package balance

import "math"

// A Kind is what some jobs need of a region, besides their inputs.
type Kind struct {
	Core   Core
	Levels Levels
}

// A Core is the cores of a region that a job can use. Any but AnyCore is scarce: only some of a region's cores are of it,
// so its jobs may queue while the others idle.
type Core uint8

// The kinds of core.
const (
	AnyCore Core = iota
	Steady       // those that are never reclaimed
	Cores
)

// A Market is the cores of one kind in one region.
type Market struct {
	Cores float64

	// premium is taken off the region's demand, for the jobs that need this kind. It is 0 while they would end with the rest.
	premium float64
	step    stride
	work    float64
	appeal  float64 // the demand that is left, and the logarithm of the cores
}

// charge moves a scarce market's premium by one pass. Its queue must end a tail before the night does, since its last jobs have nowhere else to go.
func (m *Market) charge(s Shape, mean, lead float64) {
	finish := m.work/max(m.Cores, 1) + min(s.Tail, m.work)
	m.premium += m.step.toward(max(-s.demand(finish+lead, mean+lead), 0)-m.premium, 0.05, s.Stiffness/4)
}

// demand is that of cores which would finish at a time, when the average is mean.
func (s Shape) demand(finish, mean float64) float64 {
	return s.Stiffness * (1 - math.Pow(min(finish/mean, 4), s.Convexity)) / s.Convexity
}
