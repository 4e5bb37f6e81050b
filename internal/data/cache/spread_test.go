package cache

import (
	"os"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/waittest"
)

func TestAFileThatFitsOnlyOnSeveralDisksIsKept(t *testing.T) {
	const size = blockstore.MinCapacity
	r, c, p := withDisks(t, someDisks(t, size, size, size, size, size, size, size, size), nil)
	f := r.add(size*3/2 + 7)
	r.read(f, f)
	waittest.Until(t, "all of it is told", p.knows(f, content.AllParts))
	c.stop()
	r.restart(c)
	r.read(f)
	r.wantSent(0, f)
	for _, segment := range segmentsOn(r.disks[0], f) {
		must(t, os.Remove(segment))
	}
	if r.read(f); f.sent.Load() >= 2*f.entry.GetSize() {
		t.Errorf("after the loss of one disk's share, the origin has sent %d bytes", f.sent.Load())
	}
}

func TestFilesThatFitTheDisksTogetherEvictNoneOfEachOther(t *testing.T) {
	const size = blockstore.MinCapacity
	for each, count := range map[int]int{size / blockstore.LargeShare: 44, size / 2: 9} {
		t.Run("", func(t *testing.T) {
			r, c, p := withDisks(t, someDisks(t, size, size, size, size, size, size, size, size), nil)
			p.orders <- &api.OrdersResponse{}
			p.orders <- &api.OrdersResponse{} // so any reset of the ranks is over
			var files []*file
			for range count {
				f := r.add(each)
				c.Blocks.Rank([]*api.Ranked{{File: f.entry.GetId(), Rank: api.Rank_RANK_NEEDED_SOON}}, false)
				r.read(f)
				files = append(files, f)
			}
			for i, d := range r.disks {
				if segments, _ := os.ReadDir(d.Dir + "/segments"); len(segments) == 0 {
					t.Errorf("disk %d is empty", i)
				}
			}
			r.read(files...)
			r.wantSent(0, files...)
		})
	}
}

func TestAFileThatIsLargerThanAllTheDisksPassesThrough(t *testing.T) {
	const size = blockstore.MinCapacity
	r := newRegion(t, longLease, 1, 0, 0)
	r.disks = someDisks(t, size, size, size)
	r.startCache(&api.Node{Name: "c0", CapacityBytes: 1 << 30}, "")
	r.settle()
	r.startPlanner()
	r.read(r.add(10 * size))
}

func TestTheColumnsOfASpreadFileAreStagedAndTold(t *testing.T) {
	const size = blockstore.MinCapacity
	r, _, p := withDisks(t, someDisks(t, size, size, size, size), nil)
	f, some := r.addTree(), columns("b", "c")
	if f.entry.GetSize() <= size/2 {
		t.Fatalf("%d bytes are not spread", f.entry.GetSize())
	}
	p.orders <- byColumn(f, "", some)
	waittest.Until(t, "the columns", p.hasColumns(f, some))
	r.wantOnly(f, some)
}

func TestStripesThatHaveMovedToAnotherDiskFreeTheirRoom(t *testing.T) {
	const size = blockstore.MinCapacity
	r, c, _ := withDisks(t, someDisks(t, size, size, size, size), nil)
	f := r.add(size)
	r.read(f)
	c.stop()
	r.disks = append(r.disks[1:], r.disks[0])
	r.restart(c)
	if r.read(f); r.caches["c0"].Blocks.Used() > size*3/2 {
		t.Errorf("a file of %d bytes takes %d", size, r.caches["c0"].Blocks.Used())
	}
}
