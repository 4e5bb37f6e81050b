package scenario

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"slices"
)

// A grid finds a file's columns in its description. So where jobs read columns, a file that has a layout is stored as a
// ROOT file: a header takes the place of its first bytes, and those follow the rest, before the description of a TTree.
// All other bytes stay where they are. The tree's baskets are the columns' bytes, which ROOT could find but not decode.

const (
	// Tree is that tree's name.
	Tree        = "Events"
	headerBytes = 512
)

// Stored returns a file as it lies in the archive.
func (a *Archive) Stored(f *File) []byte {
	b := make([]byte, a.StoredSize(f))
	a.ReadStored(f, b, 0)
	return b
}

// ReadStored fills b with that from an offset, as far as it goes, and returns how far.
func (a *Archive) ReadStored(f *File, b []byte, offset int64) (n int) {
	type part struct {
		bytes   []byte
		content Range // in their place
	}
	parts := []part{{content: Range{0, f.Size}}}
	if d := a.describe(f); d != nil {
		parts = []part{{bytes: d.header}, {content: Range{headerBytes, f.Size - headerBytes}}, {content: Range{0, headerBytes}}, {bytes: d.tail}}
	}
	for _, p := range parts {
		length := int64(len(p.bytes)) + p.content.Length
		if want := min(length-offset, int64(len(b)-n)); want > 0 && p.bytes != nil {
			n += copy(b[n:], p.bytes[offset:])
		} else if want > 0 {
			n += copy(b[n:], f.Content(p.content.Offset+offset, want))
		}
		offset = max(0, offset-length)
	}
	return n
}

// StoredSize is the length of that.
func (a *Archive) StoredSize(f *File) int64 {
	if d := a.describe(f); d != nil {
		return f.Size + headerBytes + int64(len(d.tail))
	}
	return f.Size
}

// Placed returns where some of a file's content lies in it as it is stored.
func (a *Archive) Placed(f *File, ranges []Range) (placed []Range) {
	for _, r := range ranges {
		if moved := min(headerBytes-r.Offset, r.Length); moved > 0 && a.describe(f) != nil {
			placed, r = append(placed, Range{f.Size + r.Offset, moved}), Range{headerBytes, r.Length - moved}
		}
		if r.Length > 0 {
			placed = append(placed, r)
		}
	}
	return placed
}

// Opening returns what a job reads of a stored file to find its columns.
func (a *Archive) Opening(j *Job, f *File) []Range {
	if d := a.describe(f); d != nil && j.Columns != "" {
		return []Range{{0, headerBytes}, {f.Size + headerBytes, int64(len(d.tail))}}
	}
	return nil
}

type description struct{ header, tail []byte }

// describe returns nil for a file that is stored as it is.
func (a *Archive) describe(f *File) *description {
	if len(a.sets) == 0 || f.Layout == "" || f.Size < headerBytes {
		return nil
	}
	d, known := a.descriptions.Load(f.Name)
	if !known {
		d, _ = a.descriptions.LoadOrStore(f.Name, a.layouts[f.Layout].describe(f.Size))
	}
	return d.(*description)
}

func (g *geometry) describe(size int64) *description {
	const begin, largeVersion, largeFolderVersion = 100, 1_063_000, 1005
	treeAt := size + headerBytes
	tree := g.tree(size, len(key("TTree", Tree, 0, 0, nil)))
	packed := compress(tree)
	treeKey := key("TTree", Tree, treeAt, len(tree), packed)
	listAt, list := treeAt+int64(len(treeKey)), pack(int32(1), treeKey[:len(treeKey)-len(packed)])
	listKey := key("TFile", "", listAt, len(list), list)
	named := int32(len(key("TFile", "", 0, 0, pack("", ""))))
	folder := pack("", "", int16(largeFolderVersion), int64(0), int32(len(listKey)), named, int64(begin), int64(0), listAt, make([]byte, 18))
	header := make([]byte, headerBytes)
	copy(header, pack([]byte("root"), int32(largeVersion), int32(begin), listAt+int64(len(listKey)), make([]byte, 16), named, int8(8)))
	copy(header[begin:], key("TFile", "", begin, len(folder), folder))
	return &description{header, append(treeKey, listKey...)}
}

// tree returns the record of a TTree, which follows a key of some length.
func (g *geometry) tree(size int64, keyLen int) []byte {
	const newClass = ^uint32(0)
	n, cluster := g.clusters(size)
	fill, features := object(2, int32(0)), object(1, make([]byte, 5))
	start := pack(named(Tree), object(2, make([]byte, 6)), fill, object(2, make([]byte, 8)), n, make([]byte, 110), features)
	at := keyLen + len(object(0, start, array())) // of the next branch
	var branches, leaves [][]byte
	for i, name := range g.names {
		var lengths []int32
		var firsts, offsets []int64
		for k := range n {
			from, to := k*cluster+cluster*g.starts[i]/g.total(), k*cluster+cluster*g.starts[i+1]/g.total()
			for _, r := range []Range{{size + from, min(to, headerBytes) - from}, {max(from, headerBytes), to - max(from, headerBytes)}} {
				if r.Length > 0 {
					lengths, firsts, offsets = append(lengths, int32(r.Length)), append(firsts, k), append(offsets, r.Offset)
				}
			}
		}
		baskets := int32(len(lengths))
		before := pack(named(name), fill, make([]byte, 12), baskets, n, features, int32(0), baskets+1, int32(0), n, make([]byte, 24), array())
		leaf := counted(newClass, []byte("TLeafB\x00"), object(1, object(2, named(name), int32(1), int32(1), make([]byte, 10)), int16(0)))
		branch := func(rest ...any) []byte {
			return counted(newClass, []byte("TBranch\x00"), object(13, before, pack(rest...)))
		}
		leaves = append(leaves, pack(int32(at+len(branch(array()))+2))) // a reference is the leaf's place, and 2
		branches = append(branches, branch(array(leaf), array(), int8(1), lengths, int32(0), int8(1), firsts, n, int8(1), offsets, int64(0), ""))
		at += len(branches[i])
	}
	return object(20, start, array(branches...), array(leaves...), make([]byte, 28))
}

// pack writes values as ROOT does.
func pack(values ...any) (b []byte) {
	for _, v := range values {
		if text, ok := v.(string); ok && len(text) < 255 {
			v = pack(uint8(len(text)), []byte(text))
		} else if ok {
			v = pack(uint8(255), int32(len(text)), []byte(text))
		}
		var err error
		if b, err = binary.Append(b, binary.BigEndian, v); err != nil {
			panic(fmt.Sprintf("a %T has no fixed size", v))
		}
	}
	return b
}

func counted(values ...any) []byte {
	b := pack(values...)
	return pack(uint32(1<<30|len(b)), b)
}

func object(version int16, members ...any) []byte { return counted(version, pack(members...)) }
func tobject() []byte                             { return pack(int16(1), int64(0)) }
func named(name string) []byte                    { return object(1, tobject(), name, name) }

func array(items ...[]byte) []byte {
	return object(3, tobject(), "", int32(len(items)), int32(0), slices.Concat(items...))
}

// key returns a record of the file, whose data unpacks to a length.
func key(class, name string, at int64, length int, data []byte) []byte {
	const largeVersion, fixed = 1004, 34
	names := pack(class, name, "")
	return pack(int32(fixed+len(names)+len(data)), int16(largeVersion), int32(length), int32(0), int16(fixed+len(names)), int16(1), at, int64(0), names, data)
}

func compress(data []byte) (packed []byte) {
	for part := range slices.Chunk(data, 1<<23) {
		var b bytes.Buffer
		w := zlib.NewWriter(&b)
		_, _ = w.Write(part) // memory does not fail
		_ = w.Close()
		le := binary.LittleEndian
		packed = slices.Concat(packed, []byte("ZL\x08"), le.AppendUint32(nil, uint32(b.Len()))[:3], le.AppendUint32(nil, uint32(len(part)))[:3], b.Bytes())
	}
	return packed
}
