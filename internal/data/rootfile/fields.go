package rootfile

import "go-hep.org/x/hep/groot/riofs"

// A stored is one of the format's columns.
type stored struct {
	kind  uint16
	bytes int64
	first int64 // how many zeros come before it, if its field was added late
}

// form returns the type of a column's numbers, which is zero if they are not whole or floating-point ones.
func (s stored) form() form {
	switch s.kind {
	case 0x03, 0x05, 0x07, 0x09, 0x11, 0x13, 0x15:
		return form{Bytes: s.bytes, Signed: true}
	case 0x04, 0x06, 0x08, 0x0A, 0x12, 0x14, 0x16:
		return form{Bytes: s.bytes}
	case 0x0C, 0x0D, 0x18, 0x19:
		return form{Bytes: s.bytes, Float: true}
	}
	return form{}
}

// decode returns a page's numbers. A split page has all their first bytes, then all their second, and so on, and its signs are in the lowest bit.
func (s stored) decode(page []byte) []uint64 {
	const firstSplit = 0x11
	split, bits := s.kind >= firstSplit, make([]uint64, int64(len(page))/s.bytes)
	zigzag := split && s.form().Signed
	for i := range int64(len(bits)) {
		for b := range s.bytes {
			at := i*s.bytes + b
			if split {
				at = b*int64(len(bits)) + i
			}
			bits[i] |= uint64(page[at]) << (8 * b)
		}
		if zigzag {
			bits[i] = bits[i]>>1 ^ -(bits[i] & 1)
		}
	}
	return bits
}

// numberedFields lists the fields of an RNTuple that hold one number for each entry.
func numberedFields(file *riofs.File, data []byte) (all []numbered, _ error) {
	top := &column{}
	if err := readRNTuple(top, file, data); err != nil {
		return nil, err
	}
	for _, field := range top.below(nil) {
		if field.repeats || len(field.forms) == 0 || field.forms[0].form().Bytes == 0 {
			continue
		}
		all = append(all, numbered{field.path("."), field.forms[0].form(), func(add func([]uint64)) error {
			const batch = 1 << 16
			for zeros := field.forms[0].first; zeros > 0; zeros -= batch {
				add(make([]uint64, min(zeros, batch)))
			}
			for _, p := range field.pages {
				if p.form() != field.forms[0].form() {
					return BadFileError("its type changes from page to page")
				}
				page, err := unpack(file, p.Seek, p.Stored, p.Length)
				if err != nil {
					return err
				}
				add(p.decode(page))
			}
			return nil
		}})
	}
	return all, nil
}
