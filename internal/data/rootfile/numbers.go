package rootfile

import (
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"
	"strings"

	"go-hep.org/x/hep/groot/riofs"
)

// A numbering is what tells a tree's events from another's.
type numbering struct {
	Columns    map[string]*digest // by role
	Reshuffled bool               // ROOT says that threads wrote it in an order of their own
	Unordered  bool               // they may have, in a format that would not say so
}

// roleOf returns what a column's name says that it numbers, as CMS or ATLAS name those, or nothing.
func roleOf(name string) string {
	role := strings.ToLower(name[strings.LastIndexAny(name, ".:")+1:])
	if numbersEvents(role) || slices.Contains([]string{"run", "luminosityblock", "runnumber", "mcchannelnumber"}, role) {
		return role
	}
	return ""
}

func numbersEvents(role string) bool { return role == "event" || role == "eventnumber" }

// A form is a type of number.
type form struct {
	Bytes         int64
	Float, Signed bool
}

// value takes a number's bits to a whole number, and to the nearest float64.
func (f form) value(raw uint64) (whole uint64, near float64) {
	switch shift := 64 - 8*f.Bytes; {
	case f.Float && f.Bytes == 4:
		near = float64(math.Float32frombits(uint32(raw)))
	case f.Float:
		near = math.Float64frombits(raw)
	case f.Signed:
		signed := int64(raw<<shift) >> shift
		return uint64(signed), float64(signed)
	default:
		return raw, float64(raw)
	}
	return 0, near
}

// A digest stands for all the numbers of a column. A friend may keep them in a narrower type, so it has a sum for each that they might be put in.
type digest struct {
	Name   string
	Form   form
	Sums   [4]uint64 // as whole numbers, their low 32 bits, as float64 and as float32
	Varies bool

	count int64
	first uint64
}

func (d *digest) add(numbers []uint64) {
	const odd = 0x9E3779B97F4A7C15 // so each step can be undone, and one number that differs always shows
	for _, n := range numbers {
		whole, near := d.Form.value(n)
		if d.count++; d.count == 1 {
			d.first = n
		}
		d.Varies = d.Varies || n != d.first
		for i, v := range [...]uint64{whole, whole & math.MaxUint32, math.Float64bits(near), uint64(math.Float32bits(float32(near)))} {
			d.Sums[i] = bits.RotateLeft64((d.Sums[i]^v)*odd, 29)
		}
	}
}

// agrees compares in the narrower of two columns' types.
func (d *digest) agrees(other *digest) bool {
	sum := func(f form) int {
		return map[form]int{{4, false, false}: 1, {4, false, true}: 1, {8, true, false}: 2, {4, true, false}: 3}[f]
	}
	i := max(sum(d.Form), sum(other.Form))
	return d.Sums[i] == other.Sums[i]
}

// A numbered is a column that holds one number for each entry.
type numbered struct {
	name string
	form form
	read func(add func(bits []uint64)) error
}

// number reads the event numbers of a tree, all of them.
func number(r io.ReaderAt, size int64, tree string) (n numbering, err error) {
	defer recoverAs(&err)
	file, err := open(r, size)
	if err != nil {
		return n, err
	}
	key, err := find(file, tree, newest)
	if err != nil {
		return n, err
	}
	entries, err := countKey(file, key, tree)
	if err != nil {
		return n, err
	}
	columns, err := numberedOf(file, key, &n)
	if err != nil {
		return n, fmt.Errorf("cannot read the columns of %s: %w", tree, err)
	}
	slices.SortStableFunc(columns, func(a, b numbered) int { return len(a.name) - len(b.name) }) // event comes before gen.event
	n.Columns = map[string]*digest{}
	for _, c := range columns {
		role, d := roleOf(c.name), &digest{Name: c.name, Form: c.form}
		if role == "" || n.Columns[role] != nil {
			continue
		}
		if err := c.read(d.add); err != nil {
			return n, fmt.Errorf("cannot read the column %s: %w", c.name, err)
		} else if d.count != entries {
			return n, fmt.Errorf("the column %s has %d numbers for %d entries", c.name, d.count, entries)
		}
		n.Columns[role] = d
	}
	return n, nil
}

func numberedOf(file *riofs.File, key *riofs.Key, n *numbering) ([]numbered, error) {
	data, err := dataOf(file, key)
	if err != nil {
		return nil, err
	}
	if key.ClassName() == rntupleClass {
		if n.Unordered, err = mayBeUnordered(file, data); err != nil {
			return nil, err
		}
		return numberedFields(file, data)
	}
	top := &column{}
	n.Reshuffled = isReshuffled(key.ClassName(), data)
	err = readTTree(top, key, data)
	return numberedLeaves(file, top), err
}
