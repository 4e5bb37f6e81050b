package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestColumnsLieWhereTheFormatSays(t *testing.T) {
	s := &Scenario{
		Files:      []File{{Name: "f", Size: 223, Layout: "l", Cost: 3}, {Name: "g", Size: 100, Layout: "l"}},
		Layouts:    []Layout{{"l", []Column{{"a", 10}, {"b", 20}, {"c", 40}, {"d", 30}}}},
		ColumnSets: []ColumnSet{{"s", []string{"d", "a", "b", "absent"}}},
	}
	a, j := s.Archive(), &Job{Inputs: []string{"f", "g"}, Columns: "s", Slices: 2, ComputeS: 462}
	// f has two clusters of 111 bytes, in which the columns begin at 0, 11, 33 and 77.
	if got, want := a.Reads(j, &s.Files[0]), []Range{{0, 33}, {77, 34}, {111, 33}, {188, 34}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
	if got, want := a.Ranges(j, &s.Files[0], 60, 20), []Range{{104, 7}, {111, 13}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
	if got, want := j.Steps(a), []Step{{0, 0, 0, 67, 201}, {0, 1, 67, 67, 201}, {1, 0, 0, 30, 30}, {1, 1, 30, 30, 30}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestCoverIsWhatTheRangesTouch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	s := &Scenario{Files: []File{{Name: "f", Size: 2e9 + 12345, Layout: "l"}}, Layouts: []Layout{{Name: "l"}}, ColumnSets: []ColumnSet{{Name: "0"}, {Name: "1"}, {Name: "2"}}}
	for i := range 500 {
		name, set := fmt.Sprint(i), &s.ColumnSets[min(2, random.IntN(12))]
		s.Layouts[0].Columns, set.Columns = append(s.Layouts[0].Columns, Column{name, 1 + random.Int64N(80_000)}), append(set.Columns, name)
	}
	a, f, blocks := s.Archive(), &s.Files[0], BlockSet{}
	var union *Selection
	var touched, read int64
	for _, set := range s.ColumnSets[:2] {
		j := &Job{Columns: set.Name}
		for _, r := range a.Reads(j, f) {
			touched, read = touched+blocks.Add(f, r.Offset, r.Length), read+r.Length
		}
		union = union.Union(a.Selection(j, f))
		if got := union.Cover(ChunkBytes) * float64(f.Size); math.Abs(got/float64(touched)-1) > 0.01 || touched < 3*read/2 {
			t.Errorf("%d bytes touch %d, and Cover says %.0f", read, touched, got)
		}
		if least := union.LeastBytes(f.Size); least > read || least < read-read/1000 {
			t.Errorf("%d bytes are taken for at least %d", read, least)
		}
	}
}
