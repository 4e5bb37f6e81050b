package disks

import (
	"context"
	"iter"
	"math/bits"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// The leader counts a cache's room as one sum. So a file that no disk is sure to hold is spread: it is cut into stripes,
// and each of those lies on one disk. Every disk sees it as a file of which it has some blocks. It has no copy on flash.

// stripesPerDisk is enough for the disks' shares to come out nearly even.
const stripesPerDisk = 64

// spreads reports whether a file of some size is spread. Larger ones would leave wide gaps on each disk.
func (s *Set) spreads(size int64) bool {
	return len(s.disks.all) > 1 && !slices.ContainsFunc(s.disks.all, func(d *disk) bool { return size <= d.Size/blockstore.LargeShare })
}

// stripeOf returns which of some disks has a block of a spread file, and where that stripe ends.
func (s *Set) stripeOf(disks []*disk, id uint64, size, block int64) (_ *disk, end int64) {
	const unit = max(content.WideBlocks, content.BatchBlocks)
	length := (content.Blocks(size)/int64(stripesPerDisk*len(s.disks.all))/unit + 1) * unit
	key, end := id<<24+uint64(block/length), (block/length+1)*length
	if d := s.disks.inTurn(key); slices.Contains(disks, d) {
		return d, end
	}
	return content.First(key, disks, weigh), end
}

// inTurn shares any run of numbers among all the disks by their sizes, far more evenly than a hash would.
func (t *tier) inTurn(n uint64) *disk {
	const goldenRatio = 0x9e3779b97f4a7c15
	var total uint64
	for _, d := range t.all {
		total += uint64(d.Size)
	}
	at, _ := bits.Mul64(n*goldenRatio, total)
	i := 0
	for ; at >= uint64(t.all[i].Size); i++ {
		at -= uint64(t.all[i].Size)
	}
	return t.all[i]
}

func weigh(d *disk) (string, int64) { return d.Dir, d.Size }

// dropStrays drops a disk's share of a spread file if some of that is now another disk's, since a pin would keep both. The caller holds s.mu alone.
func (s *Set) dropStrays(d *disk) {
	if len(s.disks.all) == 1 {
		return
	}
	for _, id := range d.Files() {
		size := s.spreadSize([]*disk{d}, id)
		for at := int64(0); at < content.Blocks(size) && size > 0; {
			owner, until := s.stripeOf(s.disks.inUse, id, size, at)
			if owner != d && d.HoldsAny(id, at, until) {
				d.Cede(id)
			}
			at = until
		}
	}
}

// openSpread is File for such a file. The caller holds s.mu.
func (s *Set) openSpread(id uint64, want content.File) *File {
	for _, d := range s.disks.inUse {
		if stored, _ := d.ContentOf(id); want.Hash.IsZero() && stored.Size == want.Size {
			want = stored
		}
	}
	f := &File{id: id, size: want.Size, disks: s.disks.inUse}
	for _, d := range f.disks {
		f.stripes = append(f.stripes, place{disk: d, usable: d.whileUsable(), handle: d.File(id, want)})
	}
	s.files.Add(1)
	return f
}

// at returns where a block lies, and the first block up to end that may lie elsewhere.
func (f *File) at(block, end int64) (*place, int64) {
	if len(f.stripes) == 1 {
		return &f.stripes[0], end
	}
	d, until := f.disks[0].set.stripeOf(f.disks, f.id, f.size, block)
	return &f.stripes[slices.Index(f.disks, d)], min(until, end)
}

// Missing is blockstore.Handle.Missing.
func (f *File) Missing(from, end int64) (first, count int64) {
	return f.firstGap((*blockstore.Handle).Missing, from, end)
}

// Unstored is blockstore.Handle.Unstored.
func (f *File) Unstored(from, end int64) (first, count int64) {
	return f.firstGap((*blockstore.Handle).Unstored, from, end)
}

func (f *File) firstGap(find func(*blockstore.Handle, int64, int64) (int64, int64), from, end int64) (first, count int64) {
	for from < end {
		p, until := f.at(from, end)
		if first, count = find(p.handle, from, until); count > 0 {
			return first, count
		}
		from = until
	}
	return end, 0
}

// Content is blockstore.Handle.Content.
func (f *File) Content() (known content.File) {
	for i := 0; i < len(f.stripes) && known.Hash.IsZero(); i++ {
		known = f.stripes[i].handle.Content()
	}
	return known
}

// Discard is blockstore.Handle.Discard.
func (f *File) Discard(block int64) {
	p, _ := f.at(block, block)
	p.handle.Discard(block)
}

// ByColumn is blockstore.Handle.ByColumn.
func (f *File) ByColumn() (held int64) {
	for _, p := range f.stripes {
		held += p.handle.ByColumn()
	}
	return held
}

// Hold is blockstore.Handle.Hold.
func (f *File) Hold(selections []uint64, runs iter.Seq2[int64, int64]) bool {
	for i := range f.stripes {
		own := func(yield func(from, end int64) bool) {
			for from, end := range runs {
				for from < end {
					p, until := f.at(from, end)
					if p == &f.stripes[i] && !yield(from, until) {
						return
					}
					from = until
				}
			}
		}
		if !f.stripes[i].handle.Hold(selections, own) {
			return false
		}
	}
	return true
}

// readSpread is Read.
func (f *File) readSpread(waiting func() context.Context, first, end int64, use func(sealed.Records) error) (next int64, err error) {
	p, end := f.at(first, end)
	defer func() {
		for _, other := range f.stripes {
			other.handle.Passed(first, next)
		}
	}()
	return p.read(waiting, first, end, func(r sealed.Records) error {
		if p.handle.Content() != f.Content() { // the next opening drops one of them
			return blockstore.ErrReplaced
		}
		return use(r)
	})
}

// joinChanges replaces what each disk has said of a spread file in req, from some place on, with what they hold together.
func (s *Set) joinChanges(disks []*disk, req *api.TellRequest, from int) {
	sizes, kept := map[uint64]int64{}, from
	for i, id := range req.GetFiles()[from:] {
		if _, seen := sizes[id]; seen {
			continue
		}
		parts := req.GetParts()[from+i]
		if size := s.spreadSize(disks, id); size > 0 {
			sizes[id], parts = size, s.heldParts(disks, id, size)
			req.Sparse = slices.DeleteFunc(req.Sparse, func(held *api.Sparse) bool { return held.GetFile() == id })
			if held := heldColumns(disks, id, slices.Contains(req.GetEvicting(), id)); held != nil && parts != content.AllParts {
				req.Sparse = append(req.Sparse, held)
			}
		}
		req.Files[kept], req.Parts[kept], kept = id, parts, kept+1
	}
	req.Files, req.Parts = req.Files[:kept], req.Parts[:kept]
	if len(sizes) > 0 {
		req.Evicting = slices.Compact(slices.Sorted(slices.Values(req.GetEvicting())))
	}
}

// spreadSize is 0 unless one of some disks has a file that is spread.
func (s *Set) spreadSize(disks []*disk, id uint64) int64 {
	for _, d := range disks {
		if stored, has := d.ContentOf(id); has && s.spreads(stored.Size) {
			return stored.Size
		} else if has {
			break
		}
	}
	return 0
}

func (s *Set) heldParts(disks []*disk, id uint64, size int64) uint64 {
	parts := content.AllParts
	for part := range 64 {
		first, count, _ := content.FirstParts(size, 1<<part)
		for at := first; at < first+count; {
			d, until := s.stripeOf(disks, id, size, at)
			if !d.Keeps(id, at, min(until, first+count)) {
				parts &^= 1 << part
			}
			at = until
		}
	}
	return parts
}

// heldColumns returns nil unless the file is staged by column. A disk that is evicting may forget the file, and so the others must forget its selections.
func heldColumns(disks []*disk, id uint64, evicting bool) (all *api.Sparse) {
	byColumn := false
	for _, d := range disks {
		own, is := d.Columns(id, evicting)
		if byColumn = byColumn || is; all == nil {
			all = own
		} else if own != nil {
			all.Bytes += own.GetBytes()
			all.Selections = slices.DeleteFunc(all.Selections, func(selection uint64) bool { return !slices.Contains(own.GetSelections(), selection) })
		}
	}
	if !byColumn || all.GetBytes() == 0 {
		return nil
	}
	return all
}
