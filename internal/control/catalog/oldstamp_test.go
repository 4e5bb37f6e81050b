package catalog

import (
	"slices"
	"testing"

	"example.org/tess/api"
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
	hashed := add("same", map[string]uint64{"a": 1, "a" + api.MarkSuffix: 2}).GetFiles()[0]
	hashed.Hash = []byte{1}
	if f.check(SetApart(f.db, hashed, "")); len(hashed.GetHash()) != 1 {
		t.Error("a file that has shown the same bytes loses its entry")
	}
	f.check(SetApart(f.db, unhashed.GetFiles()[0], ""))
	f.check(f.apply(&Command{Kind: &Command_ProvenAppend{unhashed}}).Err)
	if slices.Equal(f.ids("swapped", 0), old) {
		t.Error("with no time to hash it, it keeps the bytes that release 0.5 read")
	}
}
