package trace

// Block is how many bytes of an input have one sum.
const Block = block

// strayBytes is how far beyond its sums a file must be read for that to be no reader's fetching ahead.
const strayBytes = 64 << 20
