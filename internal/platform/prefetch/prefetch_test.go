package prefetch

import (
	"math/rand/v2"
	"slices"
	"testing"
)

type record struct {
	next *record
	list []*record
	text string
	_    [200]byte
}

func TestRecordsThatLeadNowhereAreLeftOut(t *testing.T) {
	last := &record{}
	keys := slices.Repeat([]*record{nil, {}, {next: last, list: []*record{nil}, text: "x"}, {list: []*record{last}}}, Size)
	batch := Each(keys, func(r *record) *record { return r })
	Text(batch, func(r *record) string { return r.text })
	next, listed := Then(batch, func(r *record) *record { return r.next }), First(batch, func(r *record) []*record { return r.list })
	if got, want := []int{batch.n, next.n, listed.n, Follow(listed).n}, []int{Size * 3 / 4, Size / 4, Size / 2, Size / 4}; !slices.Equal(got, want) {
		t.Errorf("the batches have %v records, want %v", got, want)
	}
}

// Each record leads to another, and then takes some work that depends on that.
func BenchmarkARecordAmongAMillion(b *testing.B) {
	all := make([]*record, 1<<20)
	for i := range all {
		all[i] = &record{}
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, r := range all {
		r.next = all[rand.IntN(len(all))]
	}
	for name, ahead := range map[string]bool{"plain": false, "fetched": true} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1 + len(all[i].next.text)) % len(all) {
				if ahead && i%Size == 0 {
					Then(Each(all[i:], func(r *record) *record { return r }), func(r *record) *record { return r.next })
				}
			}
		})
	}
}
