package rootfile

import (
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"
	"strings"
)

// A numbering is what tells a tree's events from another's.
type numbering struct {
	Names      []string // of the columns that hold one number for each entry, the shortest first
	Digest     *digest  // of the one that was asked for
	Reshuffled bool     // ROOT says that threads wrote it in an order of their own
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

func withRole(names []string, has func(role string) bool) string {
	if i := slices.IndexFunc(names, func(name string) bool { return has(roleOf(name)) }); i >= 0 {
		return names[i]
	}
	return ""
}

// eventColumn returns the first that has event numbers, if any has.
func eventColumn(names []string) string { return withRole(names, numbersEvents) }

// sharedNumbers pairs the columns in which two trees have the same kind of number. Event numbers meet under either of their names.
func sharedNumbers(ours, theirs []string) (pairs [][2]string) {
	hasEvents := false
	for _, name := range ours {
		role := roleOf(name)
		same := func(other string) bool { return other == role }
		if other := withRole(theirs, same); role != "" && other != "" && withRole(ours, same) == name { // event comes before gen.event
			pairs, hasEvents = append(pairs, [2]string{name, other}), hasEvents || numbersEvents(role)
		}
	}
	if events := [2]string{eventColumn(ours), eventColumn(theirs)}; !hasEvents && events[0] != "" && events[1] != "" {
		pairs = append(pairs, events)
	}
	return pairs
}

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
	Form    form
	Sums    [4]uint64 // as whole numbers, their low 32 bits, as float64 and as float32
	Changes int64     // how many differ from the one before

	count int64
	last  uint64
}

// showsOrder reports whether the numbers change so often that another order of the entries would not give the same.
// Entries could change places unseen within a run's number, or within a column by which they are sorted.
func (d *digest) showsOrder(entries int64) bool { return 4*d.Changes >= entries }

func (d *digest) add(numbers []uint64) {
	const odd = 0x9E3779B97F4A7C15 // so each step can be undone, and one number that differs always shows
	for _, n := range numbers {
		whole, near := d.Form.value(n)
		if d.count > 0 && n != d.last {
			d.Changes++
		}
		d.count, d.last = d.count+1, n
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

// number lists a tree's columns of numbers, or reads all of the named one.
func number(r io.ReaderAt, size int64, tree, name string) (n numbering, err error) {
	defer recoverAs(&err)
	columns, entries, err := numberedOf(r, size, tree, &n)
	if err != nil {
		return n, fmt.Errorf("cannot read the columns of %s: %w", tree, err)
	}
	slices.SortStableFunc(columns, func(a, b numbered) int { return len(a.name) - len(b.name) })
	for _, c := range columns {
		if name == "" && c.name != "" {
			n.Names = append(n.Names, c.name)
		} else if name != "" && c.name == name {
			n.Digest = &digest{Form: c.form}
			if err := c.read(n.Digest.add); err != nil {
				return n, fmt.Errorf("cannot read the column %s: %w", name, err)
			} else if n.Digest.count != entries {
				return n, fmt.Errorf("the column %s has %d numbers for %d entries", name, n.Digest.count, entries)
			}
			break
		}
	}
	return n, nil
}

func numberedOf(r io.ReaderAt, size int64, tree string, n *numbering) (_ []numbered, entries int64, _ error) {
	if isParquet(r, size) {
		f, err := readFooter(r, size)
		if err != nil {
			return nil, 0, err
		}
		return numberedRows(r, f), f.NumRows, nil
	}
	file, err := open(r, size)
	if err != nil {
		return nil, 0, err
	}
	key, err := find(file, tree, newest)
	if err != nil {
		return nil, 0, err
	}
	if entries, err = countKey(file, key, tree); err != nil {
		return nil, 0, err
	}
	data, err := dataOf(file, key)
	if err != nil {
		return nil, 0, err
	}
	if key.ClassName() == rntupleClass {
		columns, err := numberedFields(file, data)
		return columns, entries, err
	}
	top := &column{}
	n.Reshuffled = isReshuffled(key.ClassName(), data)
	err = readTTree(top, key, data)
	return numberedLeaves(file, top), entries, err
}
