package userapi

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestASharedTreeIsOfferedItsNewestPacksAndItsLargest(t *testing.T) {
	var packs []*api.Stored
	for i := range 3 * maxPacksFound {
		packs = append(packs, &api.Stored{Size: int64(i)})
	}
	newest, largest := packs[0], packs[len(packs)-1]
	for _, private := range []bool{false, true} {
		got := worthOffering(slices.Clone(packs), private)
		if len(got) != maxPacksFound || got[0] != largest || slices.Contains(got, newest) == private {
			t.Errorf("private=%v: offered %v", private, got)
		}
	}
}
