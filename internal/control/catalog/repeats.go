package catalog

import (
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/record"
)

// CheckRepeat refuses files that are not those which the same key has put in their places. The log compares only their count and the last name.
func (a *Append) CheckRepeat(r pebble.Reader) error {
	h := &Header{}
	known, err := record.Get(r, draftKey(a.GetOwner(), a.GetKey()), h)
	if !known || a.checkKey(h) != nil || len(a.GetFiles()) == 0 || a.GetOffset() >= h.GetDataset().GetFiles() {
		return err
	}
	i := 0
	return h.Members(r, a.GetOffset(), func(m Member) (bool, error) {
		name := m.Name
		if name == "" {
			f, err := File(r, m.File)
			if err != nil {
				return false, err
			}
			name = f.GetPath()
		}
		if name != a.name(i) || m.Size != a.GetFiles()[i].GetSize() {
			return false, record.Refuse(record.ErrConflict, "key %q was used for another list of files, which had %s: start again with another key", a.GetKey(), name)
		}
		i++
		return i < len(a.GetFiles()), nil
	})
}
