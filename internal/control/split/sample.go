package split

// SampleStretches is how many stretches of each file a sample of these inputs takes. Few files need several to
// be sampled evenly, but each costs a run of the program and whole baskets (journal/partial-results.md).
func SampleStretches(in Inputs) uint32 {
	const inAll, most = 32, 10
	files := uint64(len(in.Listed))
	for _, set := range in.Sets {
		files += set.Files
	}
	return uint32(min((inAll-1)/max(files, 1)+1, most))
}
