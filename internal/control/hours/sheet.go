package hours

import (
	"cmp"
	"slices"
)

// widths are those that a period may have, in seconds. Each divides the next.
func widths() [6]uint32 { return [...]uint32{1, 10, 60, 600, 3600, 86400} }

func (s *Sheet) fromMs() int64 { return s.GetStartS() * 1000 }
func (s *Sheet) toMs() int64   { return (s.GetStartS() + int64(s.GetWidthS())) * 1000 }

// sums is a sheet that is being added to.
type sums struct {
	firstMs, lastMs, jobMs int64
	rows                   map[key]float64
}

func (s *sums) add(k key, amount float64) {
	if amount == 0 {
		return
	}
	if s.rows == nil {
		s.rows = map[key]float64{}
	}
	s.rows[k] += amount
}

// worked notes that there was work between two times.
func (s *sums) worked(firstMs, lastMs int64) {
	if firstMs != 0 {
		s.firstMs, s.lastMs = min(cmp.Or(s.firstMs, firstMs), firstMs), max(s.lastMs, lastMs)
	}
}

// merge adds a share of a sheet.
func (s *sums) merge(from *Sheet, share float64) {
	s.worked(from.GetFirstMs(), from.GetLastMs())
	s.jobMs = max(s.jobMs, from.GetJobMs())
	for _, row := range from.GetRows() {
		s.add(key{Kind(row.GetKind()), row.GetPlace()}, float64(share*row.GetAmount())) // rounded here, as on every processor
	}
}

// into fills a sheet, with the rows in one order on every member.
func (s *sums) into(sheet *Sheet) *Sheet {
	sheet.FirstMs, sheet.LastMs, sheet.JobMs, sheet.Rows = s.firstMs, s.lastMs, s.jobMs, make([]*Row, 0, len(s.rows))
	for k, amount := range s.rows {
		sheet.Rows = append(sheet.Rows, &Row{Kind: uint32(k.kind), Place: k.place, Amount: amount})
	}
	slices.SortFunc(sheet.Rows, func(a, b *Row) int {
		return cmp.Or(cmp.Compare(a.GetKind(), b.GetKind()), cmp.Compare(a.GetPlace(), b.GetPlace()))
	})
	return sheet
}

// total adds up a kind's rows.
func (s *sums) total(kind Kind) (sum float64) {
	for k, amount := range s.rows {
		if k.kind == kind {
			sum += amount
		}
	}
	return sum
}

// addFew adds to a task's row. Past mostTaskRows, further places go unnamed.
func (s *sums) addFew(k key, amount float64) {
	if _, has := s.rows[k]; !has && len(s.rows) >= mostTaskRows {
		k.place = ""
	}
	s.add(k, amount)
}
