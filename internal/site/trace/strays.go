package trace

// Block is how many bytes of an input have one sum.
const Block = block

// strayBytes is how far beyond its sums a file must be read for that to be no reader's fetching ahead.
const strayBytes = 64 << 20

// took notes that a program has an input's bytes up to end, or may take zeros for them.
func (t *tracer) took(in *input, end int64) {
	if end > in.summed+strayBytes { // the file ends in a hole
		t.tell(Strayed, "%s %d", in.identity, end-1)
	}
}
