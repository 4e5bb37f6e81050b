package blockstore

import (
	"slices"
	"time"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// When nothing may be evicted, readers' blocks pass through memory. They are held like any others, so a crowd still shares
// one fetch, but the leader is never told of them and need not be asked before they go.

const (
	// The passthrough holds half as much as the disk, up to maxPassthrough.
	maxPassthrough = 256 << 20
	// unreadFor is how long a block is kept for a reader that has yet to take it, while others want its place.
	unreadFor = 5 * time.Second
	// passthroughIdle is how long the memory is kept after the last block came.
	passthroughIdle = time.Minute
)

// passthrough is guarded by Store.mu.
type passthrough struct {
	limit   int64 // blocks
	coming  int64 // those that Writers have been given room for
	records map[passingBlock]*passingRecord
	order   []*passingRecord // oldest first
	idle    *time.Timer
}

type passingBlock struct {
	file  *file
	index int64
}

type passingRecord struct {
	passingBlock
	bytes []byte
	// keepUntil is zero once it has been read.
	keepUntil time.Time
}

func (s *Store) openPassthrough() {
	p := &s.passthrough
	p.limit, p.records = min(s.capacity/2, maxPassthrough)/content.BlockSize, map[passingBlock]*passingRecord{}
	p.idle = time.AfterFunc(passthroughIdle, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.shed(0)
	})
}

func (p *passthrough) find(f *file, block int64) *passingRecord {
	return p.records[passingBlock{f, block}]
}

func (p *passthrough) unused() int64 { return p.limit - p.coming - int64(len(p.records)) }

// shed drops the oldest blocks that no reader is waiting to take, until no more than keep are left.
func (s *Store) shed(keep int64) {
	p, now := &s.passthrough, time.Now()
	p.order = slices.DeleteFunc(p.order, func(r *passingRecord) bool {
		goes := int64(len(p.records)) > keep && now.After(r.keepUntil)
		if goes {
			delete(p.records, r.passingBlock)
			r.file.passing--
			s.forgetIfEmpty(r.file)
		}
		return goes
	})
}

// admit sets room aside for so many blocks, if there is any. Those that have yet to be read get only half of
// the passthrough, or a block would go as soon as one reader had had a piece of it.
func (s *Store) admit(count int64) bool {
	p := &s.passthrough
	unread, now := p.coming+count, time.Now()
	for _, r := range p.order {
		if !now.After(r.keepUntil) {
			unread++
		}
	}
	if unread > p.limit/2 {
		return false
	}
	p.coming += count
	s.shed(p.limit - p.coming)
	return true
}

// add uses the room for one block that was admitted.
func (p *passthrough) add(f *file, block int64, record []byte) {
	p.coming--
	r := &passingRecord{passingBlock{f, block}, slices.Clone(record), time.Now().Add(unreadFor)}
	p.records[r.passingBlock], p.order = r, append(p.order, r)
	f.passing++
	p.idle.Reset(passthroughIdle)
}

// read fills buf, which must fit them, with the records of as many blocks of [first, end) as follow each other here.
func (p *passthrough) read(f *file, first, end int64, buf *sealed.Buffer) sealed.Records {
	records := sealed.Records{First: first, End: first, Bytes: buf[:0]}
	for ; records.End < end; records.End++ {
		r := p.find(f, records.End)
		if r == nil {
			break
		}
		records.Bytes, r.keepUntil = append(records.Bytes, r.bytes...), time.Time{}
	}
	return records
}

// lacks returns the first run of blocks in [from, end) that are not here.
func (p *passthrough) lacks(f *file, from, end int64) (first, count int64) {
	if len(p.records) == 0 {
		return from, end - from
	}
	for from < end && p.find(f, from) != nil {
		from++
	}
	for from+count < end && p.find(f, from+count) == nil {
		count++
	}
	return from, count
}
