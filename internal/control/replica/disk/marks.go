package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
)

// MarkOutdated records that the member has ended with core.ErrOutdated.
func (d *Disk) MarkOutdated() error { return d.db.Set([]byte(outdatedKey), nil, pebble.Sync) }

// Pebble takes damage near the end of its write-ahead log for a write that was never synced, and a sole member has nobody
// to tell it otherwise. So before it acknowledges an entry it syncs the index to a file of its own, followed by a CRC-32.
const (
	reachedFile = "REACHED"
	reachedSize = 8 + crc32.Size
)

func (d *Disk) reachedPath() string { return d.cfg.FS.PathJoin(d.cfg.Dir, reachedFile) }

func (d *Disk) noteReached(index uint64) (err error) {
	if d.reached == nil {
		if d.reached, err = d.cfg.FS.OpenReadWrite(d.reachedPath(), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := d.syncDir(); err != nil {
			return err
		}
	}
	record := binary.BigEndian.AppendUint64(nil, index)
	if _, err := d.reached.WriteAt(binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record)), 0); err != nil {
		return err
	}
	return d.reached.SyncData()
}

func (d *Disk) syncDir() error {
	dir, err := d.cfg.FS.OpenDir(d.cfg.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (d *Disk) closeReached() (err error) {
	if d.reached != nil {
		err, d.reached = d.reached.Close(), nil
	}
	return err
}

// forgetReached is for when another member's state replaces this one's.
func (d *Disk) forgetReached() error {
	return errors.Join(d.closeReached(), d.cfg.FS.RemoveAll(d.reachedPath()), d.syncDir())
}

// CheckReached refuses what Load returned if it is a sole member's, and lacks entries that it has acknowledged.
// A record that is itself missing or torn says nothing against the database.
func (d *Disk) CheckReached(saved core.Saved) error {
	f, err := d.cfg.FS.Open(d.reachedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	record, err := io.ReadAll(f)
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if len(record) != reachedSize || crc32.ChecksumIEEE(record[:8]) != binary.BigEndian.Uint32(record[8:]) {
		return nil
	}
	last, err := saved.Log.LastIndex()
	if reached := binary.BigEndian.Uint64(record); err == nil && last < reached && len(saved.Applied.GetMembership().GetMembers()) <= 1 {
		err = fmt.Errorf("its log ends at entry %d, and had reached %d: %w", last, reached, pebble.ErrCorruption)
	}
	return err
}
