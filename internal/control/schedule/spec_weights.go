package schedule

// Weights are all the numbers that the planner was tuned by. None has a unit.
type Weights struct {
	Stiffness, LinkShare, Lead, FirstCopy, Late, Finishing, Contiguous, Hunger, Heat, Turns                                                                                    float64
	Critical, Surplus, ShortFirst, Light, Lag, LagGain, Unsaved, Patience, Turn, Risk, Scout, Greedy, ColdDemand, Span, Again, Anchor, Starve, UrgentRoom, Drain, Long, Waited float64
	Shortest, Gap, Piece, Trim, Partial, Scatter, Eager, Preempt, Hurry, Migrate                                                                                               float64
	Overdue, Misses, Sparse, Refetch, Frugal, Clogged, Blocked, Lend                                                                                                           float64
}

// DefaultWeights returns the tuned weights.
func DefaultWeights() Weights {
	return Weights{
		Stiffness: 10, LinkShare: 0.5, Lead: 0.5, FirstCopy: 1.4, Late: 1, Span: 1, Hunger: 2, Greedy: 0.3, ColdDemand: 1, Finishing: 1, Contiguous: 1, Turns: 1.5,
		Critical: 0.6, Surplus: 1, ShortFirst: 0.5, Light: 0.35, Lag: 0.05, LagGain: 2, Unsaved: 1, Patience: 0.5, Turn: 1.05, Risk: 0.5, Scout: 1, Again: 1, Starve: 1, UrgentRoom: 1, Drain: 0.9, Waited: 0.25, Anchor: 5,
		Shortest: 0.01, Gap: 0.3, Piece: 0.9, Trim: 1.3, Partial: 1, Scatter: 1, Preempt: 1.2, Hurry: 1,
		Overdue: 8, Misses: 0.27, Sparse: 0.6, Refetch: 0.1, Frugal: 0.04, Clogged: 0.1, Blocked: 8, Lend: 0.4,
	}
}
