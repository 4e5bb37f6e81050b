package tail

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
)

// bookmarkFile says how far the entries have been synced, and when a leader was last at work. A damaged segment can look
// just like one that a crash has cut off, and only the first has lost what it acknowledged.
//
// It is one record, which is overwritten and never synced. After a power cut it may thus say too little, but never too much.
const bookmarkFile = "bookmark"

func (d *Disk) readBookmark(r io.Reader) error {
	return eachRecord(r, func(s *api.TailStanding) bool {
		d.reach(s.Last)
		d.ledMs = s.LedMs
		return false
	})
}

// reach notes that the chain has once been as far as p.
func (d *Disk) reach(p *api.TailPoint) {
	if p.Compare(d.reached) > 0 {
		d.reached = p
	}
}

// forgot reports whether the chain has yet to regain entries that it has lost.
func (d *Disk) forgot() bool { return d.reached.Compare(d.chain.Standing().Last) > 0 }

// Led notes a time, by this machine's clock, at which a leader was at work.
func (d *Disk) Led(unixMs int64) {
	d.ledMs = unixMs
	d.writeBookmark()
}

// writeBookmark fails nothing: the entries matter more, and their writes report a bad disk.
func (d *Disk) writeBookmark() {
	if d.bookmark == nil {
		f, err := d.fs.OpenReadWrite(d.path(bookmarkFile), vfs.WriteCategoryUnspecified)
		if err != nil {
			return
		}
		d.bookmark = f
	}
	record, _ := appendRecord(nil, &api.TailStanding{Last: d.reached, LedMs: d.ledMs}) // it has no text
	_, _ = d.bookmark.WriteAt(record, 0)
}
