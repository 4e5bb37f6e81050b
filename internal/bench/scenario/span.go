package scenario

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
)

// A Span is a stretch of scenario time. In JSON it is a pair.
type Span struct{ From, To float64 }

// MarshalJSON implements json.Marshaler.
func (s Span) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, "[%.4f,%.4f]", s.From, s.To), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Span) UnmarshalJSON(b []byte) error { return json.Unmarshal(b, &[]*float64{&s.From, &s.To}) }

// Union sorts the spans and joins those that touch. It reuses their memory.
func Union(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	joined := spans[:0]
	for _, s := range spans {
		switch last := len(joined) - 1; {
		case s.To <= s.From:
		case last >= 0 && s.From <= joined[last].To:
			joined[last].To = max(joined[last].To, s.To)
		default:
			joined = append(joined, s)
		}
	}
	return joined
}

// Clip returns the parts of a union that lie within s.
func (s Span) Clip(union []Span) (parts []Span) {
	first := sort.Search(len(union), func(i int) bool { return union[i].To > s.From })
	for _, u := range union[first:] {
		if u.From >= s.To || s.From >= s.To {
			break
		}
		parts = append(parts, Span{max(s.From, u.From), min(s.To, u.To)})
	}
	return parts
}

// Length is the sum of the spans' lengths.
func Length(spans []Span) (total float64) {
	for _, s := range spans {
		total += s.To - s.From
	}
	return total
}
