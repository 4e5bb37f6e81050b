package hours

import (
	"testing"

	"example.org/tess/api"
)

func TestAnOriginIsNamedBehindLinksThatCarryCopies(t *testing.T) {
	// The links carry 120. Jobs wait for them only in the middle third, and nothing is sent in the last.
	for name, c := range map[string]struct {
		before, meanwhile, mirror float64
		want                      string
	}{
		"a slow origin":                     {before: 50, meanwhile: 45, want: "origin"},
		"one that rested":                   {before: 50, meanwhile: 30, want: "link"},
		"one that filled all the links":     {before: 110, meanwhile: 100, want: "link"},
		"two that filled the links between": {before: 55, meanwhile: 55, mirror: 50, want: "link"},
	} {
		parts := make([]sums, columns)
		for i := range parts {
			parts[i].add(key{fetchedBytes, "r"}, 120)
			switch 3 * i / columns {
			case 0:
				parts[i].add(key{originBytes, "o"}, c.before)
			case 1:
				parts[i].add(key{originBytes, "o"}, c.meanwhile)
				parts[i].add(key{originBytes, "mirror"}, c.mirror)
				parts[i].add(key{Link, "r"}, 7)
			}
		}
		got := behindLinks(&api.Spent{Cause: "link"}, parts)
		if got.GetCause() != c.want || (got.GetPlace() == "o") != (c.want == "origin") {
			t.Errorf("with %s the limit is %v", name, got)
		}
	}
}
