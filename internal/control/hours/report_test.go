package hours

import (
	"testing"

	"example.org/tess/api"
)

func TestAnOriginIsNamedBehindLinksThatCarryCopies(t *testing.T) {
	for name, c := range map[string]struct {
		sent, best, queued float64
		want               string
	}{
		"a slow origin":                   {43, 0.5, 0.1, "origin"},
		"one that rested":                 {30, 0.5, 0.1, "link"},
		"one that fed a single full link": {43, 0.5, 0.01, "link"},
		"one that filled all the links":   {95, 1.1, 0.1, "link"},
	} {
		h := &api.Hours{
			TakenS: 100, Regions: []*api.RegionHours{{FetchedBytes: 95, LinkBytes: 120, LinkWaitS: 0.33, OriginWaitS: c.queued}},
			Origins: []*api.OriginHours{{Name: "o", SentBytes: c.sent, BestBytesPerS: c.best}},
		}
		if got := behindLinks(&api.Spent{Cause: "link"}, h); got.GetCause() != c.want {
			t.Errorf("with %s the limit is %v", name, got)
		}
	}
}
