package resource

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

// The methods name each field, so this is what notices one that a new kind was left out of.
func TestEveryMethodCoversEveryKind(t *testing.T) {
	if n := reflect.TypeFor[Vector]().NumField(); n != int(Kinds) {
		t.Fatalf("a Vector has %d fields, and there are %d kinds", n, Kinds)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var a, b, sum, least, most, or [Kinds]int64
		lacking, part := Kinds, 0.0
		for k := Kinds - 1; k >= 0; k-- {
			a[k], b[k] = random.Int64N(4), 1+random.Int64N(3)
			sum[k], least[k], most[k], or[k] = a[k]-2*b[k], min(a[k], b[k]), max(a[k], b[k]), a[k]
			if a[k] == 0 {
				or[k] = b[k]
			}
			if a[k] > b[k] {
				lacking = k
			}
			part = max(part, float64(a[k])/float64(b[k]))
		}
		v, o := FromEntries(a), FromEntries(b)
		got := []any{v.Entries(), v.Plus(-2, o).Entries(), v.Min(o).Entries(), v.Max(o).Entries(), v.Or(o).Entries(), v.Lacking(o), v.Within(o), v.PartOf(o)}
		if want := []any{a, sum, least, most, or, lacking, lacking == Kinds, part}; !reflect.DeepEqual(got, want) {
			t.Fatalf("%v and %v give\n%v, and not\n%v", v, o, got, want)
		}
	}
}
