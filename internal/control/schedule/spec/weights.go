package spec

// Weights are the numbers that the planner was tuned by. None has a unit: times are in typical jobs' lengths, unless said otherwise.
// journal/planner-trials.md has what each mechanism gains, and `tessbench simulate --weights` tries other values.
type Weights struct {
	// The plan.
	Stiffness float64 // how fast a region's demand for work falls as it would finish later
	Convexity float64 // how much faster it falls for the latest
	LinkShare float64 // the part of the time that is left which links are expected to need
	Toll      float64 // of a link that needs that part, over the stiffness
	Tail      float64 // how long before the night's end the queue for a scarce kind of core should end

	// Staging.
	FirstCopy  float64 // how many times the plan's gain it is worth to complete a job that is ready nowhere
	Finishing  float64 // how much more a job counts where nearly all its inputs are
	Near       float64 // the power by which it counts less in a region that lacks more of it than another
	Hunger     float64 // the gain that a region with no work adds to any copy
	Late       float64 // how much more a job counts, for the part of the time that is left which it needs
	Hurry      float64 // and how much more, by the square of that part, where its inputs are to go in any case
	Peril      float64 // and how much more, for its chance of ending the night, while links are the limit
	Impatience float64 // the part of the usual toll that any link gains by a job which is ready nowhere and would end the night
	Turns      float64 // a link takes another's place at a busy source if its file is worth this many times more
	Overdue    float64 // the wait after which a job's inputs are fetched whatever they are worth
	Misses     float64 // the part of a busy link that streaming jobs may use

	// Caches that are too small.
	Frugal  float64 // the part of its bytes that a region may fetch again before its link takes only whole jobs
	Refetch float64 // and before it leaves such jobs to other regions
	Clogged float64 // the part of its caches that unfinished jobs' inputs may take before it begins no others
	Blocked float64 // how long a frugal region's slots stand idle before it evicts what jobs wait for

	// Tasks' turns.
	Turn   float64 // the turn from which a task goes by fair share
	Bytes  float64 // how much what it reads counts toward its size, against what it computes
	Past   float64 // what a user's past use adds to their turns, if it is the average
	Ending float64 // the latest turn of a job that could end the night

	// The order of jobs.
	Risk     float64 // the chance of a typical job being longer than its worst
	Critical float64 // the part of the time that is left that a job must need, at worst, to go before fair share
	Preempt  float64 // and to take a running job's slot
	Unsaved  float64 // the part of its length that a job which cannot save needs on top
	Anchored float64 // the regret from which a job goes before those that could move
	Yield    float64 // the regret, below zero, from which it is left to other regions
	Leave    float64 // and from which no claim keeps it, if it is ready in one of them
	Long     float64 // how firmly a job that needs all of a late region's time is tied to it, as a logarithm of the regret
	Starve   float64 // how long narrower jobs may overtake a wide one before a pilot is reserved for it

	// Stragglers.
	Slow      float64 // the speed, over the average, under which a machine gets no job that would end the night there
	Straggler float64 // the part of the time that is left that a job must need to be choosy, moved or raced
	Sooner    float64 // how many times as long it must need where it is as on the other machine

	// Pieces.
	Piece    float64 // the longest piece, over the time that its regions have left
	Trim     float64 // and the longest that is not trimmed for an idle slot
	Shortest float64 // the shortest, over what starting one is measured to cost
	Spread   float64 // the longest, over its task's turn
}

// DefaultWeights returns the tuned weights.
func DefaultWeights() Weights {
	return Weights{
		Stiffness: 80, Convexity: 3, LinkShare: 0.4, Toll: 0.25, Tail: 1.2,
		FirstCopy: 2, Finishing: 2, Near: 3, Hunger: 20, Late: 1.1, Hurry: 10, Peril: 600, Impatience: 0.05, Turns: 3, Overdue: 16, Misses: 0.35,
		Frugal: 0.04, Refetch: 0.1, Clogged: 0.1, Blocked: 8,
		Risk: 0.005, Critical: 0.65, Preempt: 1.1, Unsaved: 0.9, Anchored: 4, Yield: 0.6, Leave: 10, Long: 3,
		Turn: 24, Bytes: 0.6, Past: 0.02, Ending: 1, Starve: 0.4,
		Slow: 0.85, Straggler: 0.5, Sooner: 1.2,
		Piece: 0.9, Trim: 1.3, Shortest: 4, Spread: 0.4,
	}
}
