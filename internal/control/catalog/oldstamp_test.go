package catalog

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestAFileThatWasSwappedUnderAnOldStampGetsANewEntry(t *testing.T) {
	f := newFixture(t)
	add := func(name string, stamps map[string]uint64) *Append {
		return &Append{Key: name, Name: name, Files: []*api.File{{Path: "p", Size: 10, Stamps: stamps}}, Seal: &Seal{}}
	}
	f.append(add("old", map[string]uint64{"a": 1}), nil)
	old := f.ids("old", 0)
	f.apply(&Command{Kind: &Command_SetHash{&api.SetHashRequest{File: old[0], Hash: []byte{1}, Stamps: map[string]uint64{"a": 1}}}})
	unhashed := add("swapped", map[string]uint64{"a": 1, "a" + api.MarkSuffix: 2}) // the same size and date
	f.check(f.apply(&Command{Kind: &Command_ProvenAppend{unhashed}}).Err)
	got := f.ids("swapped", 0)
	bugtest.Shows(t, slices.Equal(got, old), "3223: if there is no time to hash it, it keeps the bytes that release 0.5 read", got)
}
