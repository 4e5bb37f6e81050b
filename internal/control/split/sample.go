package split

// SampleStretches is how many stretches of each file a sample of some share takes. It depends on nothing else, so that a file's sample does not.
// A file needs several to be sampled evenly, but each costs a run of the program and whole baskets, so none is under 1% of it (journal/pool.md).
func SampleStretches(share float64) uint32 { return uint32(min(max(100*share, 1), 8)) }
