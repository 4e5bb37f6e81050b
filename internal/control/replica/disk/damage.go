package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes damage to its manifest for a torn tail. It may then open older tables under the newest
// write-ahead log: a database that has the last writes and lacks some before them. That is no state that
// the member was ever in, so recovery cannot make it safe.
//
// So each batch puts a link under a new number and deletes the one before. A whole database has one link
// in each chain. A gap leaves two, since the deletion of the link before the gap is lost with it.
type chain string

const (
	// writes counts the batches that change the log.
	writes chain = "#link"
	// applies follows the applied index. It lies among the state's keys, so that
	// installing a snapshot replaces it in the same step, but snapshots do not carry it.
	applies chain = appliedKey + "link"
)

func (c chain) key(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte(c), n) }

func (c chain) holds(key []byte) bool { return bytes.HasPrefix(key, []byte(c)) }

func (c chain) move(b *pebble.Batch, from, to uint64) error {
	return errors.Join(b.Delete(c.key(from), nil), b.Set(c.key(to), nil, nil))
}

// last returns the number of the chain's one link. Releases before the chains leave none, or a stale one.
func (c chain) last(r pebble.Reader) (n uint64, err error) {
	links := 0
	err = each(r, c.key(0), c.key(1<<63), func(key, _ []byte) error {
		links++
		if links > 1 {
			return fmt.Errorf("some writes are missing from among later ones: %w", pebble.ErrCorruption)
		}
		n = binary.BigEndian.Uint64(key[len(c):])
		return nil
	})
	return n, err
}

// checkChains refuses a database with a gap, and otherwise gives each chain the link that the next batch deletes.
func (d *Disk) checkChains() error {
	written, writesErr := writes.last(d.db)
	linked, appliesErr := applies.last(d.db)
	state, err := ReadApplied(d.db)
	if err := errors.Join(writesErr, appliesErr, err); err != nil {
		return err
	}
	d.written = written
	b := d.db.NewBatch()
	defer b.Close()
	if err := applies.move(b, linked, state.GetPosition().GetIndex()); err != nil {
		return err
	}
	return d.commitWrite(b)
}

// commitWrite syncs a batch as the next of the writes.
func (d *Disk) commitWrite(b *pebble.Batch) error {
	d.written++
	if err := writes.move(b, d.written-1, d.written); err != nil {
		return err
	}
	return b.Commit(pebble.Sync)
}

// blame marks as corruption a failure of Pebble's that the system did not cause. Pebble
// itself has no kind of error for a file that is missing or cut short.
func blame(err error) error {
	if err == nil || errors.As(err, new(syscall.Errno)) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
}

// watched calls failed, before Pebble knows, when the disk is full or descriptors have run out. An Open
// that Pebble gives up late leaves goroutines behind, which then panic.
func watched(files vfs.FS, failed func(error)) vfs.FS {
	return &watchedFS{vfs.OnDiskFull(files, func() { failed(syscall.ENOSPC) }), failed}
}

type watchedFS struct {
	vfs.FS
	failed func(error)
}

func (w *watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := w.FS.Create(name, category)
	if err != nil {
		w.failed(err)
	}
	return f, err
}

func (w *watchedFS) List(dir string) ([]string, error) {
	names, err := w.FS.List(dir)
	if err != nil {
		w.failed(err)
	}
	return names, err
}
