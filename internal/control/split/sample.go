package split

// SampleStretches is how many stretches of each file a sample takes. It is the same for every task, so that a file's sample is.
// A file needs several to be sampled evenly, but each costs a run of the program and whole baskets (journal/partial-results.md).
const SampleStretches = 8
