// Package disk keeps a member's log and its machines' state in one Pebble
// database, and does the writes that package core asks for.
//
// Only log writes are synced. Applied state shares their write-ahead log, so a
// crash leaves a prefix of what was written, and the rest is applied again.
package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/platform/pebbleio"
)

// Keys. Those from stateStart up to stateEnd are the same on every member, and
// are what a snapshot holds: the Applied record, then the machines' keys.
const (
	formatKey   = "#format"
	ballotKey   = "#ballot"
	baseKey     = "#base"     // the last entry compacted away
	outdatedKey = "#outdated" // present from MarkOutdated until a snapshot replaces the state
	logPrefix   = "$"         // followed by the index, big-endian

	appliedKey = "`"
	stateStart = appliedKey
	stateEnd   = "{"

	format = "1"
)

// Config describes a database.
type Config struct {
	FS       vfs.FS
	Dir      string
	Machines map[byte]Machine
	Logger   *slog.Logger

	// Memory is the size of the block cache. Write buffers take half as much again.
	Memory int64

	// Fatal is called when a write that Pebble cannot undo has failed, or one that Open waits for. It must not return.
	Fatal func(error)

	// Damaged is called when a read, which then fails, finds a table corrupt or missing. If it is nil, Fatal is.
	Damaged func(error)

	// Compactions is Pebble's own scheduler if it is nil.
	Compactions pebble.CompactionScheduler
}

// A Disk is an open database. One Write, one Apply and any number of reads may run at once.
type Disk struct {
	cfg  Config
	opts *pebble.Options
	db   *pebble.DB
	tags []byte // of the machines, in order

	written uint64   // the last link of the writes
	reached vfs.File // nil until a sole member has written

}

// Open opens or creates the database.
func Open(cfg Config) (*Disk, error) {
	d := &Disk{cfg: cfg}
	for tag := byte('a'); tag <= 'z'; tag++ {
		if cfg.Machines[tag] != nil {
			d.tags = append(d.tags, tag)
		}
	}
	if len(d.tags) != len(cfg.Machines) {
		return nil, errors.New("machines' tags must be letters from a to z")
	}
	var opened atomic.Bool
	defer opened.Store(true)
	abort := func(err error) {
		if !opened.Load() {
			cfg.Fatal(blame(err))
		}
	}
	d.opts = &pebble.Options{
		FS: pebbleio.Strict(watched(cfg.FS, abort), cfg.Fatal), Logger: pebbleio.Logger{To: cfg.Logger, Fatal: cfg.Fatal},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          cfg.Memory, MemTableSize: uint64(cfg.Memory / 4), MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold: 64, LBaseMaxBytes: 4 * cfg.Memory,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	d.opts.Experimental.CompactionScheduler = cfg.Compactions
	retry := pebbleio.Retry(cfg.Logger)
	d.opts.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		abort(err)
		retry(err)
	}}
	if cfg.Damaged != nil {
		d.opts.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { cfg.Damaged(info.Details) }
	}
	d.opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	d.opts.EnsureDefaults()
	// This refuses a newer Pebble's files, which must not be taken for damaged ones.
	_, err := pebble.Peek(cfg.Dir, cfg.FS)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		d.db, err = pebbleio.Open(cfg.Dir, d.opts)
		err = blame(err)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", cfg.Dir, err)
	}
	if err = d.checkFormat(); err == nil {
		err = errors.Join(d.checkChains(), d.Discard())
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", cfg.Dir, err), d.db.Close())
	}
	return d, nil
}

var errNoBeginning = fmt.Errorf("its first writes are missing: %w", pebble.ErrCorruption)

func (d *Disk) checkFormat() error {
	found, closer, err := d.db.Get([]byte(formatKey))
	if errors.Is(err, pebble.ErrNotFound) {
		// It is the first key written, so a database that has others has lost its beginning.
		if err := each(d.db, nil, nil, func(_, _ []byte) error { return errNoBeginning }); err != nil {
			return err
		}
		return d.db.Set([]byte(formatKey), []byte(format), pebble.Sync)
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	if string(found) != format {
		return fmt.Errorf("it has format %q and this tess reads format %s; run the version that wrote it", found, format)
	}
	return nil
}

// Close closes the database, which nothing may be using.
func (d *Disk) Close() error { return errors.Join(d.closeReached(), d.db.Close()) }

// Snapshot returns a consistent view, which the caller closes.
func (d *Disk) Snapshot() *pebble.Snapshot { return d.db.NewSnapshot() }

// Load restores the machines and returns what the core starts from.
func (d *Disk) Load() (core.Saved, error) {
	saved, base := core.Saved{Ballot: &core.Ballot{}}, &core.Position{}
	var err error
	if saved.Applied, err = ReadApplied(d.db); err != nil {
		return saved, err
	}
	if err := errors.Join(get(d.db, ballotKey, saved.Ballot), get(d.db, baseKey, base)); err != nil {
		return saved, err
	}
	if saved.Outdated, err = has(d.db, outdatedKey); err != nil {
		return saved, err
	}
	saved.Log = core.NewLog(base, d.entries)
	if err := d.scan(base.Index+1, 1<<63, saved.Log.Append); err != nil {
		return saved, err
	}
	// A crash can come between installing a snapshot and emptying the log.
	if at := saved.Applied.GetPosition(); !saved.Log.Holds(at) {
		saved.Log.Reset(at)
		b := d.db.NewBatch()
		defer b.Close()
		if err := errors.Join(compact(b, at, 1<<63), d.commitWrite(b)); err != nil {
			return saved, err
		}
	}
	return saved, d.restoreMachines()
}

func (d *Disk) restoreMachines() error {
	for _, tag := range d.tags {
		if err := d.cfg.Machines[tag].Restore(d.db); err != nil {
			return fmt.Errorf("restore machine %c: %w", tag, err)
		}
	}
	return nil
}

// Write does w and syncs it.
func (d *Disk) Write(w *core.Write) error {
	b := d.db.NewBatch()
	defer b.Close()
	err := put(b, []byte(ballotKey), w.Ballot)
	switch {
	case w.Install != nil:
		err = errors.Join(err, d.install(), d.restoreMachines(), compact(b, w.Install.Position, 1<<63), b.Delete([]byte(outdatedKey), nil), d.forgetReached())
	case w.Compact != nil:
		err = errors.Join(err, compact(b, w.Compact, w.Compact.Index+1))
	}
	for _, e := range w.Entries {
		err = errors.Join(err, put(b, logKey(e.GetIndex()), e))
	}
	if n := len(w.Entries); n > 0 && w.Entries[n-1].GetIndex() < w.OldLast {
		err = errors.Join(err, b.DeleteRange(logKey(w.Entries[n-1].GetIndex()+1), logKey(w.OldLast+1), nil))
	}
	if err == nil {
		err = d.commitWrite(b)
	}
	if n := len(w.Entries); err == nil && w.Sole && n > 0 {
		err = d.noteReached(w.Entries[n-1].GetIndex())
	}
	return err
}

// CopyTo makes a new folder with all that has been written. It shares the tables' files where it can.
func (d *Disk) CopyTo(dir string) error { return d.db.Checkpoint(dir, pebble.WithFlushedWAL()) }

// compact deletes the entries below end, and makes the log continue after base.
func compact(b *pebble.Batch, base *core.Position, end uint64) error {
	return errors.Join(b.DeleteRange(logKey(0), logKey(end), nil), put(b, []byte(baseKey), base))
}

func (d *Disk) entries(lo, hi uint64) ([]*pb.Entry, error) {
	entries := make([]*pb.Entry, 0, hi-lo)
	err := d.scan(lo, hi, func(e *pb.Entry) { entries = append(entries, e) })
	if err == nil && len(entries) != cap(entries) {
		err = fmt.Errorf("the log ends before entry %d", hi-1)
	}
	return entries, err
}

func (d *Disk) scan(lo, hi uint64, visit func(*pb.Entry)) error {
	return each(d.db, logKey(lo), logKey(hi), func(_, value []byte) error {
		e := &pb.Entry{}
		if err := proto.Unmarshal(value, e); err != nil || e.GetIndex() != lo {
			return errors.Join(fmt.Errorf("log entry %d is damaged or missing: %w", lo, pebble.ErrCorruption), err)
		}
		lo++
		visit(e)
		return nil
	})
}

// ReadApplied returns the record of what r's state reflects, or nil if it has none.
func ReadApplied(r pebble.Reader) (*core.Applied, error) {
	state := &core.Applied{}
	if err := get(r, appliedKey, state); err != nil || state.Position == nil {
		return nil, err
	}
	return state, nil
}

func logKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte(logPrefix), index) }

// get leaves m alone if key is absent.
func get(r pebble.Reader, key string, m proto.Message) error {
	value, closer, err := r.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	return proto.Unmarshal(value, m)
}

func has(r pebble.Reader, key string) (bool, error) {
	_, closer, err := r.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, closer.Close()
}

func put(b *pebble.Batch, key []byte, m proto.Message) error {
	value, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	return b.Set(key, value, nil)
}

func each(r pebble.Reader, lo, hi []byte, visit func(key, value []byte) error) error {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = visit(it.Key(), value)
		}
	}
	return errors.Join(err, it.Close())
}
