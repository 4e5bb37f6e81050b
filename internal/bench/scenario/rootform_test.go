package scenario

import (
	"bytes"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/data/rootfile/rootfiletest"
)

func TestAStoredFileHasItsContentWhereItsDescriptionSays(t *testing.T) {
	s := &Scenario{
		Layouts:    []Layout{{"nano", []Column{{"run", 300}, {"Jet_pt", 10_000}, {"Jet_eta", 60_000}, {"MET_pt", 30_000}}}},
		ColumnSets: []ColumnSet{{"c0", []string{"Jet_pt", "MET_pt"}}},
		Files:      []File{{Name: "a.root", Size: 333_335, Layout: "nano"}},
	}
	a, f, j := s.Archive(), &s.Files[0], &Job{Columns: "c0", Fraction: 1}
	stored := a.Stored(f)
	var got, want []byte
	var read rootfile.Ranges
	for _, r := range a.Reads(j, f) {
		want = append(want, f.Content(r.Offset, r.Length)...)
	}
	for _, r := range a.Placed(f, a.Reads(j, f)) {
		got = append(got, stored[r.Offset:][:r.Length]...)
	}
	if !bytes.Equal(got, want) || len(want) == 0 || a.StoredSize(f) != int64(len(stored)) {
		t.Errorf("a job gets %d bytes that are not its %d, of a file of %d", len(got), len(want), len(stored))
	}
	located := rootfiletest.Locate(t, stored, api.NewSelection(Tree, s.ColumnSets[0].Columns))
	for _, r := range append(a.Opening(j, f), a.Placed(f, a.Reads(j, f))...) {
		if read = append(read, rootfile.Range{Offset: r.Offset, End: r.Offset + r.Length}); !located.Cover(read[len(read)-1]) {
			t.Errorf("it reads %v, and the description gives %v", r, located)
		}
	}
	if located.Bytes() > read.Bytes()+headerBytes {
		t.Errorf("it reads %d bytes, and the description gives %d", read.Bytes(), located.Bytes())
	}
}
