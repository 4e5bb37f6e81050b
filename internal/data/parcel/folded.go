package parcel

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// placed keeps a parcel's files from replacing each other in a folder that takes two names for one,
// as a Mac's does with H.root and h.root. It asks the folder, and only when a name is taken.
type placed struct {
	root  *os.Root
	asked int
	names map[uint64]string // by inode
}

// checkFree fails if f's name leads to one of the files that were unpacked before it.
func (p *placed) checkFree(f File, before []File) error {
	taken, err := p.root.Lstat(f.Name)
	if err != nil {
		return nil //nolint:nilerr // the write will meet any error other than its absence
	}
	for ; p.asked < len(before); p.asked++ {
		if info, err := p.root.Lstat(before[p.asked].Name); err == nil {
			p.names[inode(info)] = before[p.asked].Name
		}
	}
	if other, is := p.names[inode(taken)]; is {
		return f.local(fmt.Errorf("this folder takes it for the same file as %q: use a disk that tells upper from lower case, or fetch one of them at a time with --glob", other))
	}
	return nil
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }
