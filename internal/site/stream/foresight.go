package stream

import (
	"cmp"
	"io"
	"slices"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
)

// A program that is given a path asks for one range at a time, and waits for each. But one that has read two baskets
// of a column in a row will read the next, so that is fetched while it computes. A wrong guess costs only the fetch.

const (
	// A file's layout is asked for after firstLook reads, and after four times as many while that shows no open tree, up to lastLook.
	firstLook, lastLook = 16, 1024
	// mostBaskets is how many of one column's are fetched ahead: one, and another for every four that have been read in a row.
	mostBaskets = 4
	// sightsKept is of how many inputs a session keeps the layout.
	sightsKept = 3
)

// A sight is what is known of how one input is read.
type sight struct {
	input *api.Input

	mu      sync.Mutex
	read    rootfile.Ranges // until there are columns
	look    int             // after how many of those to ask for them
	columns []column
	baskets []basket // in the order of the file
}

type column struct {
	chunks rootfile.Ranges
	// The chunks from first up to next have been read in a row, and those up to guessed fetched.
	first, next, guessed int32
	skips                int32 // how often a row has broken off
}

type basket struct{ column, number int32 }

// sight returns that of an input.
func (s *Session) sight(in *api.Input) *sight {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.sights, func(v *sight) bool { return v.input == in }); i >= 0 {
		return s.sights[i]
	}
	s.sights = append([]*sight{{input: in, look: firstLook}}, s.sights[:min(len(s.sights), sightsKept-1)]...)
	return s.sights[0]
}

// follow notes a read, which must be counted in r.requests, and fetches what is likely to come after it.
func (v *sight) follow(r *run, layouts *rootfile.Reader, s span, since int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.columns != nil {
		if next := v.after(s, since, r.extents.mayGuess()); len(next) > 0 {
			r.extents.want(next...)
		}
		return
	}
	if layouts == nil || v.look > lastLook {
		return
	}
	if v.read = append(v.read, rootfile.Range{Offset: s.start, End: s.end}); len(v.read) == v.look {
		v.look *= 4
		read := slices.Clone(v.read)
		r.requests.Go(func() { v.lookAt(r, layouts, read) })
	}
}

func (v *sight) lookAt(r *run, layouts *rootfile.Reader, read rootfile.Ranges) {
	h := &handle{input: v.input}
	found, err := layouts.Chunks(r.ctx, rootfile.File{Size: v.input.GetFile().GetSize(), Fetch: func(w io.Writer, offset, length int64) error {
		g := &gathering{resp: &response{run: r}, parts: []part{h.read(offset, length)}, ahead: aheadBytes}
		defer g.close()
		g.fill()
		return g.send(r.ctx, w, nil)
	}}, read)
	next := &sight{}
	for c, chunks := range found {
		next.columns = append(next.columns, column{chunks: chunks})
		for n := range chunks {
			next.baskets = append(next.baskets, basket{int32(c), int32(n)})
		}
	}
	slices.SortFunc(next.baskets, func(a, b basket) int { return cmp.Compare(next.place(a).Offset, next.place(b).Offset) })
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case err != nil: // other files are read as they are asked for
		v.look, v.read = lastLook+1, nil
	case v.columns == nil && next.columns != nil:
		v.columns, v.baskets = next.columns, next.baskets
		for _, earlier := range v.read {
			v.after(span{earlier.Offset, earlier.End}, earlier.Offset, 0)
		}
		v.read = nil
	}
}

func (v *sight) place(b basket) rootfile.Range { return v.columns[b.column].chunks[b.number] }

// after notes the baskets that a span completes, of a read that has gone on since some offset. It returns those that follow them,
// as far as they fit in room. It needs v.mu.
func (v *sight) after(s span, since, room int64) (next []part) {
	from, _ := slices.BinarySearchFunc(v.baskets, s.start+1, func(b basket, end int64) int { return cmp.Compare(v.place(b).End, end) })
	for _, b := range v.baskets[from:] {
		if v.place(b).End > s.end {
			break
		}
		if v.place(b).Offset < since {
			continue
		}
		c := &v.columns[b.column]
		if skips := b.number > c.next; skips || b.number < c.first {
			if skips && c.next > 0 {
				c.skips++
			}
			c.first, c.next, c.guessed = b.number, b.number, b.number
		}
		// ROOT reads the first of every column, and any reader now and then one that lies beside those that it wants.
		if c.next = max(c.next, b.number+1); c.next-c.first < 2+2*c.skips {
			continue
		}
		last := min(c.next+min(1+(c.next-c.first)/4, mostBaskets), int32(len(c.chunks)))
		for c.guessed = max(c.guessed, c.next); c.guessed < last; c.guessed++ {
			chunk := c.chunks[c.guessed]
			if chunk.Offset < 0 || chunk.End <= chunk.Offset || chunk.End > v.input.GetFile().GetSize() || chunk.End-chunk.Offset > room {
				break
			}
			next, room = append(next, part{v.input, span{chunk.Offset, chunk.End}}), room-(chunk.End-chunk.Offset)
		}
	}
	return next
}
