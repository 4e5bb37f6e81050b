package api

import "slices"

// Widened returns a machine with the most memory and disk, and all the tags, of m and o. Either may be nil.
func (m *Machine) Widened(o *Machine) *Machine {
	mine, other := m.GetTotal(), o.GetTotal()
	if other.GetMemoryBytes() <= mine.GetMemoryBytes() && other.GetDiskBytes() <= mine.GetDiskBytes() &&
		!slices.ContainsFunc(o.GetTags(), func(tag string) bool { return !slices.Contains(m.GetTags(), tag) }) {
		return m
	}
	return &Machine{
		Tags: slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.GetTags(), o.GetTags())))),
		Total: &Resources{
			MemoryBytes: max(mine.GetMemoryBytes(), other.GetMemoryBytes()), DiskBytes: max(mine.GetDiskBytes(), other.GetDiskBytes()),
		},
	}
}
