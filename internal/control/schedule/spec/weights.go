package spec

// Weights are the numbers that the planner was tuned by. None has a unit: times are in typical jobs' lengths, unless said otherwise.
// journal/planner.md has what each mechanism gains, and `tessbench simulate --weights` tries other values.
type Weights struct {
	Kw, Ku, A, F, G, H, J, N, Q, S, T, U, V, D, Y, Z, Wide, LateAll, Strain, Toll, Steep float64
	// The plan.
	Stiffness float64 // how fast a region's demand for work falls as it would finish later
	Convexity float64 // how much faster it falls for the latest
	LinkShare float64 // the part of the time that is left which the plan gives the links

	// Staging.
	FirstCopy float64 // how many times the plan's gain it is worth to complete a job that is ready nowhere
	Finishing float64 // how much more a job counts where nearly all its inputs are
	Near      float64 // the power by which it counts less in a region that lacks more of it than another
	Hunger    float64 // the gain that a region with no work adds to any copy
	Late      float64 // and how much that grows, with the part of the time that is left which the job needs
	Turns     float64 // a link takes another's place at a busy source if its file is worth this many times more
	Overdue   float64 // the wait after which a job's inputs are fetched whatever they are worth
	Misses    float64 // the part of a busy link that streaming jobs may use

	// Caches that are too small.
	Frugal  float64 // the part of its bytes that a region may fetch again before its link takes only whole jobs
	Refetch float64 // and before it leaves such jobs to other regions
	Clogged float64 // the part of its caches that unfinished jobs' inputs may take before it begins no others
	Blocked float64 // how long a frugal region's slots stand idle before it evicts what jobs wait for

	// The order of jobs.
	Critical float64 // the part of the time that is left that a job must need, at worst, to go before fair share
	Preempt  float64 // and to take a running job's slot
	Unsaved  float64 // the part of its length that a job which cannot save needs on top
	Anchored float64 // the regret from which a job goes before those that could move
	Yield    float64 // the regret, below zero, from which it is left to other regions
	Short    float64 // the time that a task may need of the whole grid and go before longer ones
	Light    float64 // a user is light whose use and waiting work are under this part of the average
	Lag      float64 // and lags who lacks this part of their share
	Starve   float64 // how long narrower jobs may overtake a class before a pilot is reserved for it
	Risk     float64 // the part of its run time that a job which cannot save loses in a reclaim

	// Pieces.
	Piece    float64 // the longest piece, over the time that its regions have left
	Trim     float64 // and the longest that is not trimmed for an idle slot
	Shortest float64 // the shortest, over what starting one is measured to cost
	Spread   float64 // the longest of a light user's short task
}

// DefaultWeights returns the tuned weights.
func DefaultWeights() Weights {
	return Weights{
		LateAll: 2, A: 2, F: 0.5, G: 0.4, J: 1, N: 0.3, Q: 1, V: 1.1, Y: 1, Strain: 0.2, Toll: 0.2, Steep: 3,
		Stiffness: 50, Convexity: 3, LinkShare: 0.4,
		FirstCopy: 2, Finishing: 1.5, Near: 3, Hunger: 15, Late: 1.5, Turns: 3, Overdue: 16, Misses: 0.27,
		Frugal: 0.04, Refetch: 0.1, Clogged: 0.1, Blocked: 8,
		Critical: 0.6, Preempt: 1.1, Unsaved: 1, Anchored: 4, Yield: 1, Short: 0.025, Light: 0.25, Lag: 0.05, Starve: 0.4, Risk: 1,
		Piece: 0.9, Trim: 1.3, Shortest: 4, Spread: 0.35,
	}
}
