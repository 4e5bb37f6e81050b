package disk

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// Verify reads every table from its file, past Pebble's cache, and checks each block. Pebble itself reads a block
// only when it is needed, which may be when the other copies are gone. Damage is a pebble.ErrCorruption.
func (d *Disk) Verify(ctx context.Context) (size uint64, err error) {
	if _, err := d.cfg.FS.Stat(d.cfg.Dir); err != nil { // a young database has no table by which to miss it, and writes on to its open log
		return 0, err
	}
	names, size, err := d.tables()
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		failure := d.verifyTable(ctx, name)
		if failure == nil {
			continue
		}
		// A compaction may have read it whole, and deleted it.
		if live, _, err := d.tables(); err != nil || slices.Contains(live, name) {
			return 0, errors.Join(fmt.Errorf("table %s: %w", name, blame(failure)), err)
		}
	}
	return size, nil
}

// tables lists the files that hold the database's present tables.
func (d *Disk) tables() (names []string, size uint64, err error) {
	levels, err := d.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+".sst")
		size += table.Size
	}
	slices.Sort(names)
	return slices.Compact(names), size, err
}

func (d *Disk) verifyTable(ctx context.Context, name string) error {
	f, err := d.cfg.FS.Open(d.cfg.FS.PathJoin(d.cfg.Dir, name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	table, err := sstable.NewReader(context.WithoutCancel(ctx), readable, d.opts.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}
