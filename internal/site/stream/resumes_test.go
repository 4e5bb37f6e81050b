package stream

import (
	"fmt"
	"testing"

	"example.org/tess/api"
)

func TestOnlyAChainOfResumesMakesUpForATimeout(t *testing.T) {
	const mb = 1 << 20
	input := &api.Input{File: &api.File{Size: 30 * mb}}
	from := func(start, sent int64) *response {
		return &response{asked: asked{input, fmt.Sprintf("bytes=%d-", start)}, waits: waits{bytes: sent}}
	}
	for name, c := range map[string]struct {
		left    []*response
		resumed int64
		remain  int
	}{
		"a chain":            {[]*response{from(0, 12*mb), from(9*mb, 12*mb), from(18*mb, 12*mb)}, 27 * mb, 0},
		"a chain with a gap": {[]*response{from(0, 12*mb), from(18*mb, 12*mb)}, 27 * mb, 1},
		"a trailer":          {[]*response{from(0, 30*mb)}, 30*mb - 8, 1},
	} {
		i := impatience{cut: map[*response]bool{}}
		for _, left := range c.left {
			i.cut[left] = true
		}
		if i.readAgain(from(c.resumed, 30*mb-c.resumed)); len(i.cut) != c.remain {
			t.Errorf("%s: %d reads still count as left", name, len(i.cut))
		}
	}
}
