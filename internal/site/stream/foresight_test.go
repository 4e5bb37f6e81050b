package stream

import (
	"bytes"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/data/rootfile/rootfiletest"
)

func TestTheNextBasketsOfTheColumnsThatAreReadComeAhead(t *testing.T) {
	const baskets = 30
	data := rootfiletest.Tree(t, 1, baskets)
	reads := rootfiletest.Locate(t, data, api.NewSelection("Events", []string{"c", "g"}))
	// A program reads the descriptions first. They are at both ends.
	reads = append(rootfile.Ranges{{End: 1000}, {Offset: reads[2*baskets].End + 250_000, End: int64(len(data))}}, reads[1:2*baskets+1]...)
	for name, c := range map[string]struct {
		data  []byte
		waits int
	}{"ROOT": {data, firstLook + 2}, "another format": {bytes.ToUpper(data[:4]), len(reads)}} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, len(data), time.Hour)
			copy(b.data, c.data)
			r, layouts, waits := b.current(), &rootfile.Reader{}, 0
			for _, read := range reads {
				before := b.fetched.Load()
				if b.check(span{read.Offset, read.End}); b.fetched.Load() > before {
					waits++
				}
				b.sight(b.inputs[0]).follow(r, layouts, span{read.Offset, read.End}, read.Offset)
				r.requests.Wait()
				r.extents.fetching.Wait()
			}
			if fetched := b.fetched.Load(); waits != c.waits || fetched > reads.Bytes()+int64(len(reads))*grain*3/2 || b.touched.Load() != reads.Bytes() {
				t.Errorf("%d of %d reads waited, and %d bytes were fetched for %d", waits, len(reads), fetched, reads.Bytes())
			}
		})
	}
}
