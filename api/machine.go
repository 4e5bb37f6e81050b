package api

import (
	"slices"

	"example.org/tess/api/resource"
)

// NewResources returns the wire form of v.
func NewResources(v resource.Vector) *Resources {
	return &Resources{Cores: uint32(v.Cores), MemoryBytes: v.Memory, DiskBytes: v.Disk, Gpus: uint32(v.GPUs)}
}

// Vector undoes NewResources. r may be nil.
func (r *Resources) Vector() resource.Vector {
	return resource.Vector{Cores: int(r.GetCores()), Memory: r.GetMemoryBytes(), Disk: r.GetDiskBytes(), GPUs: int(r.GetGpus())}
}

// WantsGPUs reports whether n asks for any. It may be nil.
func (n *Needs) WantsGPUs() bool { return n.GetResources().GetGpus() > 0 }

// Widened returns a machine with the most of each resource, and all the tags, of m and o. Either may be nil.
func (m *Machine) Widened(o *Machine) *Machine {
	mine, other := m.GetTotal().Vector(), o.GetTotal().Vector()
	if other.Within(mine) && !slices.ContainsFunc(o.GetTags(), func(tag string) bool { return !slices.Contains(m.GetTags(), tag) }) {
		return m
	}
	return &Machine{
		Tags:  slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.GetTags(), o.GetTags())))),
		Total: NewResources(mine.Max(other)),
	}
}
