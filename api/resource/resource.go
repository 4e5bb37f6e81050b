// Package resource has the vector of things that a machine lends and a job takes.
//
// Whatever fits, adds or compares resources goes through Vector's methods, so a new kind is one more entry here,
// in api.Resources, and in the places that find and enforce it on a machine.
package resource

// A Vector is what a job needs, or a machine has or has free. It is a struct and not an array because the matcher
// compares millions a second, and the compiler keeps only the former in registers.
type Vector struct {
	Cores        int
	Memory, Disk int64 // bytes
	GPUs         int
}

// A Kind is an entry of a Vector.
type Kind int

// The kinds, in the order of Vector's fields.
const (
	Cores Kind = iota
	Memory
	Disk
	GPUs
	Kinds // how many there are
)

// Entries returns v's amounts by Kind.
func (v Vector) Entries() [Kinds]int64 {
	return [Kinds]int64{int64(v.Cores), v.Memory, v.Disk, int64(v.GPUs)}
}

// FromEntries undoes Entries.
func FromEntries(e [Kinds]int64) Vector {
	return Vector{int(e[Cores]), e[Memory], e[Disk], int(e[GPUs])}
}

// Within reports whether offer has at least v of every kind.
func (v Vector) Within(offer Vector) bool {
	return v.Cores <= offer.Cores && v.Memory <= offer.Memory && v.Disk <= offer.Disk && v.GPUs <= offer.GPUs
}

// Plus returns v with so many times o added. A negative number takes it away.
func (v Vector) Plus(times int, o Vector) Vector {
	return Vector{v.Cores + times*o.Cores, v.Memory + int64(times)*o.Memory, v.Disk + int64(times)*o.Disk, v.GPUs + times*o.GPUs}
}

// Min returns the least of each kind.
func (v Vector) Min(o Vector) Vector {
	return Vector{min(v.Cores, o.Cores), min(v.Memory, o.Memory), min(v.Disk, o.Disk), min(v.GPUs, o.GPUs)}
}

// Max returns the most of each kind.
func (v Vector) Max(o Vector) Vector {
	return Vector{max(v.Cores, o.Cores), max(v.Memory, o.Memory), max(v.Disk, o.Disk), max(v.GPUs, o.GPUs)}
}

// Slot is the part of v that a job gives back as soon as its program ends. It keeps its disk until its output is stored.
func (v Vector) Slot() Vector { return v.WithDisk(0) }

// WithDisk returns v with another amount of disk, which unlike the other kinds varies with a job's inputs.
func (v Vector) WithDisk(disk int64) Vector {
	v.Disk = disk
	return v
}

// Or returns v with each entry that is zero, and so unknown or not given, taken from o.
func (v Vector) Or(o Vector) Vector {
	entries := v.Entries()
	for kind, amount := range o.Entries() {
		if entries[kind] == 0 {
			entries[kind] = amount
		}
	}
	return FromEntries(entries)
}

// Lacking returns the first kind of which offer has less than v, or Kinds if there is none.
func (v Vector) Lacking(offer Vector) Kind {
	has := offer.Entries()
	for kind, amount := range v.Entries() {
		if amount > has[kind] {
			return Kind(kind)
		}
	}
	return Kinds
}

// PartOf is the largest part that v takes of any kind that whole has.
func (v Vector) PartOf(whole Vector) (part float64) {
	has := whole.Entries()
	for kind, amount := range v.Entries() {
		part = max(part, float64(amount)/float64(max(has[kind], 1)))
	}
	return part
}
