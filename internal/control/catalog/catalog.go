// Package catalog is the deterministic machine that holds files and datasets.
//
// It keeps nothing in memory, so the archive's size costs only disk. A dataset version is immutable: a list of
// file ids and sizes in name order, stored in pages that splitting a task reads without touching the entries.
package catalog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// Tag is the machine's name in the log and the first byte of its keys.
const Tag = 'c'

// PageSize is the most files that one Append may carry. It bounds how long a command holds up the log.
const PageSize = 1024

const version = 1

func countersKey() record.Key            { return record.Key("c#") }
func fileKey(id uint64) record.Key       { return record.Key("cf").U64(id) }
func placeKey(f *api.File) record.Key    { return record.Key("cp").Text(f.GetObject()).Text(f.GetPath()) }
func datasetsKey() record.Key            { return record.Key("cd") }
func nameKey(name string) record.Key     { return datasetsKey().Text(name) }
func pagesKey(dataset uint64) record.Key { return record.Key("cm").U64(dataset) }
func draftKey(a *Append) record.Key      { return record.Key("ck").Text(a.GetOwner()).Text(a.GetKey()) }

// versionKey sorts the newest version first.
func versionKey(name string, v uint32) record.Key { return nameKey(name).U32(^v) }

// Catalog is the machine.
type Catalog struct{}

// New returns the machine to register under Tag.
func New() *Catalog { return &Catalog{} }

// Result is what applying a command gives its proposer.
type Result struct {
	Err     error        // a refusal
	Dataset *api.Dataset // once sealed
	Hash    []byte       // the hash that stands
}

// Encode marshals a command for the log.
func Encode(c *Command) ([]byte, error) {
	c.Version = version
	return proto.Marshal(c)
}

// Restore checks the format on disk.
func (*Catalog) Restore(r pebble.Reader) error {
	var c Counters
	found, err := record.Get(r, countersKey(), &c)
	if found && c.GetVersion() != version {
		return fmt.Errorf("the catalogue on disk has format %d, and this build reads %d: upgrade tess", c.GetVersion(), version)
	}
	return err
}

// Apply executes a command and returns a Result.
func (*Catalog) Apply(b *pebble.Batch, now time.Time, cmd []byte) (any, error) {
	var c Command
	if err := proto.Unmarshal(cmd, &c); err != nil {
		return nil, fmt.Errorf("decode catalogue command: %w", err)
	}
	tx := &record.Txn{Batch: b}
	var result Result
	switch {
	case c.GetVersion() == version && c.GetAppend() != nil:
		result.Dataset, result.Err = appendFiles(tx, now, c.GetAppend())
	case c.GetVersion() == version && c.GetSetHash() != nil:
		result.Hash, result.Err = setHash(tx, c.GetSetHash())
	default:
		return nil, fmt.Errorf("the log has a catalogue command of format %d that this build does not know: upgrade tess", c.GetVersion())
	}
	return result, tx.Err()
}

func counters(tx *record.Txn) *Counters {
	c := &Counters{Version: version}
	tx.Get(countersKey(), c)
	return c
}

// SkipIDs leaves n file ids unused, because caches may know them from a history that a restore has dropped.
func SkipIDs(tx *record.Txn, n uint64) {
	c := counters(tx)
	c.Files += n
	tx.Put(countersKey(), c)
}

// Register returns the entries' ids. A file that is already known keeps its id, and so its warmth; one whose
// size or checksum has changed gets a new entry, and tasks frozen before that keep the old.
func Register(tx *record.Txn, files ...*api.File) []uint64 {
	c := counters(tx)
	ids := make([]uint64, len(files))
	for i, f := range files {
		old, err := Lookup(tx.Batch, f.GetObject(), f.GetPath())
		tx.Check(err)
		if old != nil && SameContent(old, f) {
			if Learn(old, f) {
				tx.Put(fileKey(old.GetId()), old)
			}
			ids[i] = old.GetId()
			continue
		}
		c.Files++
		f.Id, ids[i] = c.GetFiles(), c.GetFiles()
		tx.Put(fileKey(f.GetId()), f)
		tx.Set(placeKey(f), record.Key{}.U64(f.GetId()))
	}
	tx.Put(countersKey(), c)
	return ids
}

// SameContent reports whether nothing tells two listings of a path apart.
func SameContent(a, b *api.File) bool {
	return a.GetSize() == b.GetSize() && (a.Adler32 == nil || b.Adler32 == nil || a.GetAdler32() == b.GetAdler32())
}

// Learn adds to an entry what a second listing of the same file tells, and reports whether it was anything.
func Learn(entry, f *api.File) bool {
	changed := entry.Adler32 == nil && f.Adler32 != nil
	if changed {
		entry.Adler32 = f.Adler32
	}
	if len(entry.GetOrigins()) == 0 {
		return changed
	}
	if len(f.GetOrigins()) == 0 {
		entry.Origins = nil
		return true
	}
	for _, origin := range f.GetOrigins() {
		if !slices.Contains(entry.GetOrigins(), origin) {
			entry.Origins, changed = append(entry.Origins, origin), true
		}
	}
	return changed
}

func setHash(tx *record.Txn, req *api.SetHashRequest) ([]byte, error) {
	var f api.File
	if !tx.Get(fileKey(req.GetFile()), &f) {
		return nil, record.Refuse(record.ErrNotFound, "the catalogue has no file %d", req.GetFile())
	}
	if len(f.GetHash()) == 0 {
		f.Hash = req.GetHash()
		tx.Put(fileKey(f.GetId()), &f)
	}
	return f.GetHash(), nil
}

func appendFiles(tx *record.Txn, now time.Time, a *Append) (*api.Dataset, error) {
	h := &Header{Dataset: &api.Dataset{Name: a.GetName(), Owner: a.GetOwner()}}
	known := tx.Get(draftKey(a), h)
	d := h.GetDataset()
	end := a.GetOffset() + uint64(len(a.GetFiles()))
	repeat := known && end <= d.GetFiles()
	switch {
	case d.GetName() != a.GetName():
		return nil, record.Refuse(record.ErrConflict, "key %q was used for the dataset %s: choose another key", a.GetKey(), d.GetName())
	case d.GetVersion() > 0 && repeat && (a.GetSeal() == nil || end == d.GetFiles()):
		return d, nil
	case repeat && a.GetSeal() == nil:
		return nil, nil
	case d.GetVersion() > 0 || a.GetOffset() != d.GetFiles():
		return nil, record.Refuse(record.ErrConflict, "key %q was used for a list of %d files, which these do not continue: start again with another key", a.GetKey(), d.GetFiles())
	case a.GetSeal() != nil && end == 0:
		return nil, record.Refuse(record.ErrInvalid, "dataset %s would have no files", a.GetName())
	}
	last, err := checkOrder(h.GetLastName(), a)
	if err != nil {
		return nil, err
	}
	if a.GetSeal() != nil {
		if d.Version, err = NextVersion(tx.Batch, a.GetName(), a.GetOwner(), a.GetSeal().GetAdmin()); err != nil {
			if !errors.Is(err, record.ErrDenied) {
				tx.Check(err)
			}
			return nil, err
		}
	}
	if !known {
		c := counters(tx)
		c.Datasets++
		h.Id = c.GetDatasets()
		tx.Put(countersKey(), c)
	}
	if len(a.GetFiles()) > 0 {
		page := &Page{Files: Register(tx, a.GetFiles()...), Names: a.GetNames(), Variants: a.GetVariants()}
		for _, f := range a.GetFiles() {
			page.Sizes = append(page.Sizes, f.GetSize())
			d.Bytes += f.GetSize()
		}
		tx.Put(pagesKey(h.GetId()).U64(end), page)
	}
	h.LastName, h.Seal, d.Files, d.AddedMs = last, a.GetSeal(), end, now.UnixMilli()
	tx.Put(draftKey(a), h)
	if a.GetSeal() == nil {
		return nil, nil
	}
	tx.Put(versionKey(d.GetName(), d.GetVersion()), h)
	return d, nil
}

// checkOrder returns the last name of a, having checked that names rise from last.
func checkOrder(last string, a *Append) (string, error) {
	for i, f := range a.GetFiles() {
		name := f.GetPath()
		if len(a.GetNames()) > 0 {
			name = a.GetNames()[i]
		}
		if CompareNames(name, last, len(a.GetNames()) > 0) <= 0 {
			return "", record.Refuse(record.ErrInvalid, "%q comes after %q: a list sent in parts must be sorted, with each file once", name, last)
		}
		last = name
	}
	return last, nil
}

// NextVersion is the version that a user's next dataset of a name would get. A name belongs to whoever added it last.
func NextVersion(r pebble.Reader, name, user string, admin bool) (uint32, error) {
	newest, err := newest(r, name)
	if owner := newest.GetDataset().GetOwner(); newest != nil && owner != user && !admin {
		return 0, record.Refuse(record.ErrDenied, "the dataset %s belongs to %s: choose another name", name, owner)
	}
	return newest.GetDataset().GetVersion() + 1, err
}
