package client

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAFollowedLogIsFinishedFromTheStoredOne(t *testing.T) {
	piece := func(data string, next int64) *api.LogPiece { return &api.LogPiece{Data: []byte(data), Next: next} }
	const cut = api.LogCut
	for name, c := range map[string]struct {
		live         []*api.LogPiece
		stored, want string
	}{
		"whole":             {[]*api.LogPiece{piece("ab", 2), piece("", 2)}, "abcd", "abcd"},
		"before the cut":    {[]*api.LogPiece{piece("a", 1)}, "ab" + cut + "yz", "ab" + cut + "yz"},
		"in the kept end":   {[]*api.LogPiece{piece("ab", 2), piece("VW", 500), piece("X", 501)}, "ab" + cut + "UVWXYZ", "ab" + cut + "VWXYZ"},
		"before that end":   {[]*api.LogPiece{piece("ab", 2), piece("MN", 500)}, "ab" + cut + "YZ", "ab" + cut + "MN" + cut + "YZ"},
		"with nothing left": {[]*api.LogPiece{piece("ab", 2), piece("YZ", 500)}, "ab" + cut + "YZ", "ab" + cut + "YZ"},
	} {
		var got strings.Builder
		l := logCopy{to: &got}
		for _, p := range c.live {
			_ = l.add(p)
		}
		_ = l.finish([]byte(c.stored))
		if got.String() != c.want {
			t.Errorf("%s: got %q, want %q", name, got.String(), c.want)
		}
	}
}
