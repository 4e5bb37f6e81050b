package api

import "cmp"

// UnkeptHeader, on an answer to an admin, says that the stores do not have what the answer reflects.
const UnkeptHeader = "Tess-Unkept"

// Compare orders points. No point comes before all others.
func (p *TailPoint) Compare(q *TailPoint) int {
	return cmp.Or(p.CompareGroup(q), cmp.Compare(p.GetTerm(), q.GetTerm()), cmp.Compare(p.GetIndex(), q.GetIndex()))
}

// CompareGroup orders the groups of matchmakers in whose logs the points are.
func (p *TailPoint) CompareGroup(q *TailPoint) int {
	return cmp.Or(cmp.Compare(p.GetEpoch(), q.GetEpoch()), cmp.Compare(p.GetGroup(), q.GetGroup()))
}

// At returns another entry of the same log.
func (p *TailPoint) At(term, index uint64) *TailPoint {
	return &TailPoint{Epoch: p.GetEpoch(), Group: p.GetGroup(), Term: term, Index: index}
}
