package rootfile

import (
	"slices"

	"go-hep.org/x/hep/groot/rbytes"
	"go-hep.org/x/hep/groot/riofs"
)

// A leaf is what a TLeaf says of its numbers.
type leaf struct {
	name    string
	form    form  // zero unless they are plain numbers
	bytes   int64 // of one entry's
	counted bool  // by another leaf
}

// formOfLeaf goes by the leaf's class, or for the member of a class by ROOT's code for its type.
func formOfLeaf(class string, code int32, unsigned bool) form {
	if class == "TLeafElement" {
		class = map[int32]string{2: "TLeafS", 3: "TLeafI", 4: "TLeafL", 5: "TLeafF", 8: "TLeafD", 12: "TLeafS", 13: "TLeafI", 14: "TLeafL", 16: "TLeafL", 17: "TLeafL"}[code]
		unsigned = code > 8 && code != 16
	}
	if bytes := map[string]int64{"TLeafF": 4, "TLeafD": 8}[class]; bytes > 0 {
		return form{Bytes: bytes, Float: true}
	}
	if bytes := map[string]int64{"TLeafB": 1, "TLeafS": 2, "TLeafI": 4, "TLeafL": 8, "TLeafG": 8}[class]; bytes > 0 {
		return form{Bytes: bytes, Signed: !unsigned}
	}
	return form{}
}

// numberedLeaves lists the leaves that hold one number for each entry, in branches whose entries are all as long.
func numberedLeaves(file *riofs.File, top *column) (all []numbered) {
	for _, branch := range top.below(nil) {
		if slices.ContainsFunc(branch.leaves, func(l *leaf) bool { return l.counted }) {
			continue
		}
		var stride, next int64
		for _, l := range branch.leaves {
			stride += l.bytes
		}
		for _, l := range branch.leaves {
			name, at := branch.name, next
			if next += l.bytes; len(branch.leaves) > 1 {
				name += "." + l.name
			}
			if l.form.Bytes == 0 || l.bytes != l.form.Bytes {
				continue
			}
			all = append(all, numbered{name, l.form, func(add func([]uint64)) error {
				return eachBasket(file, branch, func(data []byte) {
					bits := make([]uint64, int64(len(data))/stride)
					for i := range bits {
						for _, b := range data[int64(i)*stride+at:][:l.bytes] {
							bits[i] = bits[i]<<8 | uint64(b)
						}
					}
					add(bits)
				})
			}})
		}
	}
	return all
}

// basketHead reads the key that begins a basket, and returns how many bytes its entries have.
func basketHead(record []byte) (key *rawKey, filled int64) {
	r := rbytes.NewRBuffer(record, nil, 0, nil)
	key = readKey(r)
	r.ReadI16()          // its version
	r.ReadI32()          // the size of its buffer
	if r.ReadI32() < 0 { // that of an entry, whose sign tells of a byte of features
		r.ReadU8()
	}
	r.ReadI32() // how many entries it has
	return key, int64(r.ReadI32()) - int64(key.KeyLen)
}

// eachBasket visits the entries of a branch's baskets in order. Those that were never written by themselves are in the tree's record.
func eachBasket(file *riofs.File, branch *column, visit func(data []byte)) error {
	for _, chunk := range branch.chunks {
		record := make([]byte, min(chunk.End-chunk.Offset, maxRead+1))
		if _, err := file.ReadAt(record, chunk.Offset); err != nil {
			return err
		}
		key, filled := basketHead(record)
		data, err := unpack(file, uint64(chunk.Offset)+uint64(key.KeyLen), uint64(key.Nbytes)-uint64(key.KeyLen), uint64(key.ObjLen))
		if err != nil {
			return err
		}
		visit(data[:filled])
	}
	for _, record := range branch.kept {
		if _, filled := basketHead(record); filled > 0 {
			visit(record[int64(len(record))-filled:])
		}
	}
	return nil
}
