package api

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// AnyShare is that of the Withdrawal that stands for those for which a directory had no room.
const AnyShare = 0

// ShareID stands for a group's right to read one version of a dataset.
func ShareID(ref, group string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", ref, group))
	return binary.BigEndian.Uint64(sum[:])
}

// hasEnded reports whether every share of an admission has been withdrawn since.
func (d *Directory) hasEnded(a *Admission) bool {
	for _, share := range a.GetShares() {
		if !slices.ContainsFunc(d.GetWithdrawn(), func(w *Withdrawal) bool {
			return (w.GetShare() == share || w.GetShare() == AnyShare) && w.GetEpoch() > a.GetEpoch()
		}) {
			return false
		}
	}
	return true
}
