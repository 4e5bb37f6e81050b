package content

import "time"

// BatchBlocks is how many blocks are moved with one system call. They stay in a core's own cache from one pass over them to the next.
const BatchBlocks = 16

// batchFor is how long blocks may take to come before they go on without waiting for a whole batch.
const batchFor = 2 * time.Millisecond

// A Batcher says when the blocks of a run that have gathered should go on. A batch ends with a wide block, and the first is no longer than one.
type Batcher struct {
	count int
	began time.Time
}

// Ends counts the next block, and reports whether it ends a batch.
func (b *Batcher) Ends(block int64) bool {
	b.count++
	if (block+1)%WideBlocks != 0 || b.count < BatchBlocks && time.Since(b.began) < batchFor {
		return false
	}
	b.count, b.began = 0, time.Now()
	return true
}
