package catalog

import "example.org/tess/internal/control/record"

// Used returns the numbers from which SkipIDs and SkipVersions count.
func Used(tx *record.Txn) (files, versions uint64) {
	c := counters(tx)
	versions = uint64(c.GetVersionFloor())
	tx.Check(record.Each(tx.Batch, datasetsKey(), datasetsKey().End(), func(_ record.Key, h *Header) (bool, error) {
		versions = max(versions, uint64(h.GetDataset().GetVersion()))
		return true, nil
	}))
	return c.GetFiles(), versions
}
