package scenario

// A BlockSet is a set of 64 KiB blocks of files. The zero value is not usable; make one.
type BlockSet map[*File][]bool

// Add marks the blocks that a range touches, and returns the bytes of those that are new.
func (b BlockSet) Add(f *File, offset, length int64) (added int64) {
	if length <= 0 {
		return 0
	}
	if b[f] == nil {
		b[f] = make([]bool, (f.Size+ChunkBytes-1)/ChunkBytes)
	}
	blocks := b[f]
	for i := offset / ChunkBytes; i*ChunkBytes < min(offset+length, f.Size); i++ {
		if !blocks[i] {
			blocks[i] = true
			added += min(ChunkBytes, f.Size-i*ChunkBytes)
		}
	}
	return added
}
