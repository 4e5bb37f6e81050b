package workdir

import (
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"example.org/tess/internal/site/job/fault"
)

// Sent files are judged by their dates, but on tmpfs a write through a memory map may change none.
// There they are read too, and one that has changed is dated as a disk would have done.

// A fileSum stands for a file's bytes. The zero one is of a file whose date is enough.
type fileSum struct {
	seed maphash.Seed
	sum  uint64
}

func sumOf(work Dir, name string, seed maphash.Seed, buffer []byte) (fileSum, error) {
	f, err := work.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a running program may have put a pipe there
	if err != nil {
		return fileSum{}, err
	}
	defer f.Close()
	var h maphash.Hash
	h.SetSeed(seed)
	_, err = io.CopyBuffer(&h, struct{ io.Reader }{f}, buffer)
	return fileSum{seed, h.Sum64()}, err
}

// eachUndated calls do for each file that looks untouched, if that is no proof in this sandbox.
func (b *Box) eachUndated(do func(work Dir, name string, f sentFile, buffer []byte) error) error {
	if len(b.Sent) == 0 || b.DatesEveryWrite() {
		return nil
	}
	work, err := b.OpenWork()
	if err != nil {
		return err
	}
	defer work.Close()
	buffer := make([]byte, 64<<10)
	for name, f := range b.Sent {
		if f.Mode()&fs.ModeType != 0 {
			continue
		}
		now, err := work.Lstat(name)
		if err == nil && b.Sent.Untouched(name, now) {
			err = do(work, name, f, buffer)
		} else if !fault.OfMachine(err) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// noteSums follows the putting in of files.
func (b *Box) noteSums() error {
	return b.eachUndated(func(work Dir, name string, f sentFile, buffer []byte) (err error) {
		if f.sum == (fileSum{}) {
			f.sum, err = sumOf(work, name, maphash.MakeSeed(), buffer)
			b.Sent[name] = f
		}
		return err
	})
}

// DateChanges comes before any use of untouched or pristine on files that a program has had.
func (b *Box) DateChanges() error {
	return b.eachUndated(func(work Dir, name string, f sentFile, buffer []byte) error {
		if f.sum != (fileSum{}) {
			if now, err := sumOf(work, name, f.sum.seed, buffer); fault.OfMachine(err) || err == nil && now == f.sum {
				return err
			}
		}
		return work.Chtimes(name, time.Time{}, time.Now())
	})
}
