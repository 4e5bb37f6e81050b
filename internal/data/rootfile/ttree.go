package rootfile

import (
	"fmt"
	"math"
	"strings"

	"go-hep.org/x/hep/groot/rbytes"
	"go-hep.org/x/hep/groot/riofs"
)

// groot decodes a tree only if it knows the class of every branch, and keeps the places of the baskets to itself.
// So the few members that matter are read here, and the rest is passed over by its length.

const anyVersion = -1

// A treeReader reads the record of a TTree. It panics at what it cannot follow.
type treeReader struct {
	*rbytes.RBuffer
	// A class's name and an object are written once, and later referred to by where that was.
	classes map[int64]string
	objects map[int64]*column
}

// enter reads the length and version that begin an object, and returns a function that moves to its end.
func (r treeReader) enter() (version int16, leave func()) {
	h := r.ReadHeader("", anyVersion)
	return h.Vers, func() { r.skip(h.Pos + 4 + int64(h.Len) - r.Pos()) }
}

func (r treeReader) skip(n int64) {
	if n < 0 || n > r.Len() {
		panic("a record is not of its stated length")
	}
	r.SetPos(r.Pos() + n)
}

func (r treeReader) skipObjects(n int) {
	for range n {
		_, leave := r.enter()
		leave()
	}
}

// tObject reads the flags in the base of all classes, which alone has no length.
func (r treeReader) tObject() (flags uint32) {
	const isReferenced = 1 << 4
	r.ReadHeader("", anyVersion)
	r.skip(4)
	if flags = r.ReadU32(); flags&isReferenced != 0 {
		r.skip(2)
	}
	return flags
}

// name reads a TNamed.
func (r treeReader) name() string {
	_, leave := r.enter()
	defer leave()
	r.tObject()
	return r.ReadString()
}

// enterTTree moves to fEntries, the first member after a tree's base classes.
func (r treeReader) enterTTree(class string) (version int16, _ error) {
	const oldestVersion = 5
	if class != "TTree" {
		r.enter()
	}
	if version, _ = r.enter(); version < oldestVersion {
		return 0, fmt.Errorf("it is a TTree of version %d, and tess reads %d and later", version, oldestVersion)
	}
	r.skipObjects(4) // TNamed, TAttLine, TAttFill and TAttMarker
	return version, nil
}

// isReshuffled reads a tree's flag kEntriesReshuffled.
func isReshuffled(class string, data []byte) bool {
	r := treeReader{RBuffer: rbytes.NewRBuffer(data, nil, 0, nil)}
	if class != "TTree" {
		r.enter()
	}
	r.enter()
	r.enter() // its TNamed
	return r.tObject()&(1<<19) != 0
}

// integersBy is the version of TTree by which its counts had all become 64-bit integers.
const integersBy = 16

func countTTree(class string, data []byte) (int64, error) {
	r := treeReader{RBuffer: rbytes.NewRBuffer(data, nil, 0, nil)}
	version, err := r.enterTTree(class)
	if err != nil {
		return 0, err
	}
	// Early versions, which Geant4 still writes, have a double. Read as an integer, any from 1 up is far more than a file can hold.
	count := r.ReadI64()
	if asDouble := math.Float64frombits(uint64(count)); version < integersBy && asDouble >= 1 {
		count = int64(asDouble)
	}
	return count, r.Err()
}

// readTTree gives top the branches of the tree whose key has data.
func readTTree(top *column, key *riofs.Key, data []byte) error {
	r := treeReader{rbytes.NewRBuffer(data, nil, uint32(key.KeyLen()), nil), map[int64]string{}, map[int64]*column{}}
	version, err := r.enterTTree(key.ClassName())
	switch { // the counts and settings that come before the branches
	case err != nil:
		return err
	case version == 5:
		r.skip(60)
	case version < integersBy:
		return fmt.Errorf("it is a TTree of version %d", version)
	case version < 19:
		r.skip([]int64{92, 96, 112}[version-integersBy])
	default:
		r.skip(64)
		clusterRanges := int64(r.ReadI32())
		r.skip(48 + 2*(1+8*clusterRanges))
	}
	if version >= 20 {
		r.skipObjects(1) // fIOFeatures
	}
	r.branches(top)
	return r.Err()
}

func (r treeReader) branches(parent *column) {
	for _, branch := range r.array() {
		if branch.parent != nil { // which also rules out a ring that the top leads into
			panic("a branch is listed twice")
		}
		parent.adopt(branch)
	}
}

// array reads the branches, leaves and baskets in a TObjArray.
func (r treeReader) array() (items []*column) {
	_, leave := r.enter()
	defer leave()
	r.tObject()
	r.ReadString()
	n := r.ReadI32()
	r.skip(4) // its lower bound
	for range n {
		if item := r.pointer(); item != nil {
			items = append(items, item)
		}
	}
	return items
}

// pointer returns the branch or leaf that comes next or is referred to, and nil for anything else.
// A leaf is a column with no chunks, which needs its branch and the leaf that counts its items.
func (r treeReader) pointer() *column {
	const hasLength, isClass, newClass, tagOffset = 1 << 30, 1 << 31, 1<<32 - 1, 2
	if r.Err() != nil {
		panic(r.Err())
	}
	start, word := r.Pos(), int64(r.ReadU32())
	if word&hasLength == 0 {
		return r.objects[word]
	}
	tag := int64(r.ReadU32())
	if tag == newClass {
		tag = start + 4 + tagOffset
		r.classes[tag] = r.ReadCString(80)
	}
	c := &column{}
	r.objects[start+tagOffset] = c
	switch class := r.classes[tag&^isClass]; {
	case strings.HasPrefix(class, "TLeaf"):
		r.leaf(c, class)
	case class == "TBasket":
		c.kept = [][]byte{make([]byte, min(start+4+word&^hasLength-r.Pos(), r.Len()))}
		r.ReadArrayU8(c.kept[0])
	case class == "TBranch":
		r.branch(c)
	case class == "TBranchElement":
		r.branchElement(c)
	case class == "TBranchObject", class == "TBranchSTL":
		r.enter()
		r.branch(c)
	default:
		panic(fmt.Sprintf("it has a branch or leaf of class %q", class))
	}
	r.skip(start + 4 + word&^hasLength - r.Pos())
	return c
}

func (r treeReader) leaf(c *column, class string) {
	r.enter()
	_, leave := r.enter() // its base, TLeaf
	name, length, width := r.name(), r.ReadI32(), r.ReadI32()
	r.skip(4 + 1) // its offset, and whether it has a range
	unsigned, count := r.ReadBool(), r.pointer()
	var code int32
	if leave(); class == "TLeafElement" {
		r.skip(4)
		code = r.ReadI32()
	}
	c.needs = append(c.needs, count)
	c.leaf = &leaf{name, formOfLeaf(class, code, unsigned), int64(length) * int64(width), count != nil || class == "TLeafC"}
	if c.leaf.form.Bytes > 0 { // the width is that in memory
		c.leaf.bytes = int64(length) * c.leaf.form.Bytes
	}
}

func (r treeReader) branchElement(c *column) {
	version, _ := r.enter()
	r.branch(c)
	_, _, _ = r.ReadString(), r.ReadString(), r.ReadString() // its class, its parent's and its items'
	if version < 10 {
		r.skip(2) // the class's version was wider
	}
	r.skip(4 + 2 + 4*4)
	first, second := r.pointer(), r.pointer() // the branches that count its items
	c.needs = append(c.needs, first, second)
}

func (r treeReader) branch(c *column) {
	version, leave := r.enter()
	defer leave()
	if version != 8 && version < 10 {
		panic(fmt.Sprintf("it has a TBranch of version %d", version))
	}
	entryWidth := int64(8)
	if version < 10 {
		entryWidth = 4
	}
	c.name = r.name()
	r.skipObjects(1) // TAttFill
	r.skip(4*4 + entryWidth)
	if version >= 13 {
		r.skipObjects(1) // fIOFeatures
	}
	r.skip(4)
	baskets := int64(r.ReadI32())
	r.skip(4 + 3*8)
	if version >= 11 {
		r.skip(8) // fFirstEntry
	}
	r.branches(c)
	for _, leaf := range r.array() {
		c.needs, leaf.needs = append(c.needs, leaf), append(leaf.needs, c)
		if leaf.leaf != nil {
			c.leaves = append(c.leaves, leaf.leaf)
		}
	}
	kept := r.array()
	if baskets > r.Len() {
		panic("a branch has more baskets than its record has bytes")
	}
	sizes := make([]int32, baskets)
	r.skip(1)
	r.ReadArrayI32(sizes)
	r.skip(1 + baskets*entryWidth)
	wide := r.ReadI8() == 2 || version >= 10
	for _, size := range sizes {
		offset := int64(r.ReadU32())
		if wide {
			offset = offset<<32 | int64(r.ReadU32())
		}
		if offset != 0 && size > 0 {
			c.chunks = append(c.chunks, Range{offset, offset + int64(size)})
		}
	}
	for _, basket := range kept {
		c.kept = append(c.kept, basket.kept...)
	}
	if otherFile := r.ReadString(); otherFile != "" {
		c.chunks = nil
	}
}
