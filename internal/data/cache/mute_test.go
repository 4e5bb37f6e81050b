package cache

import (
	"errors"
	"testing"

	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/platform/bugtest"
)

func TestAWayThatConnectsAndCarriesNothingIsGoneAround(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 1<<30)
	c := r.startBehind("mute", func(string) bool { return true })
	c.muteTo.Store(r.origins[0].node.Address, true)
	r.settle()
	r.readWith(r.clientOfOnly(c), r.ownedBy(c, 9*block))
}

func TestAFileThatFitsOnlyOnSeveralDisksIsKept(t *testing.T) {
	const size = blockstore.MinCapacity
	_, c, _ := withDisks(t, someDisks(t, size, size, size, size, size, size, size, size), nil)
	f := makeFile(1, 1, size*3/2)
	open := c.Blocks.File(1, f.tree.File)
	defer open.Close()
	err := open.Store().Reserve(f.entry.GetSize())
	bugtest.Shows(t, c.stats().GetPinnableBytes() > f.entry.GetSize() && errors.Is(err, blockstore.ErrNoRoom), "3607: a cache offers room for a file that none of its disks can hold", err)
}
