// Package catalog is the deterministic machine that holds files and datasets.
//
// It keeps nothing in memory, so the archive's size costs only disk. A dataset version is immutable: a list of
// file ids and sizes in name order, stored in pages that splitting a task reads without touching the entries.
package catalog

import (
	"errors"
	"fmt"
	"math"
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

const version = 2

func countersKey() record.Key            { return record.Key("c#") }
func fileKey(id uint64) record.Key       { return record.Key("cf").U64(id) }
func placeKey(f *api.File) record.Key    { return record.Key("cp").Text(f.GetObject()).Text(f.GetPath()) }
func datasetsKey() record.Key            { return record.Key("cd") }
func nameKey(name string) record.Key     { return datasetsKey().Text(name) }
func pagesKey(dataset uint64) record.Key { return record.Key("cm").U64(dataset) }

func draftKey(owner, key string) record.Key { return record.Key("ck").Text(owner).Text(key) }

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
	Shared  []*api.Dataset
	More    bool // a Forget has left some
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
		result.Dataset, result.Err = appendFiles(tx, now, c.GetAppend(), registering(false))
	case c.GetVersion() == version && c.GetStrictAppend() != nil:
		result.Dataset, result.Err = appendFiles(tx, now, c.GetStrictAppend(), registering(true))
	case c.GetVersion() == version && c.GetProvenAppend() != nil:
		if result.Err = c.GetProvenAppend().checkTotal(tx); result.Err == nil {
			result.Dataset, result.Err = appendFiles(tx, now, c.GetProvenAppend(), registerProven)
		}
	case c.GetVersion() == version && c.GetAliases() != nil:
		result.Err = addAliases(tx, c.GetAliases())
	case c.GetVersion() == version && c.GetSetHash() != nil:
		result.Hash, result.Err = setHash(tx, c.GetSetHash())
	case c.GetVersion() == version && c.GetGone() != nil:
		markGone(tx, c.GetGone())
	case c.GetVersion() == version && c.GetShown() != nil:
		markShown(tx, c.GetShown())
	case c.GetVersion() == version && c.GetDispute() != nil:
		c.GetDispute().apply(tx)
	case c.GetVersion() == version && c.GetWarm() != "":
		result.Dataset, result.Err = askWarm(tx, now, c.GetWarm())
	case c.GetVersion() == version && c.GetShare() != nil:
		result.Shared, result.Err = share(tx, c.GetShare())
	case c.GetVersion() == version && c.GetForget() != nil:
		result.More = forget(tx, c.GetForget().GetObjects())
	default:
		return nil, fmt.Errorf("the log has a catalogue command of format %d that this build does not know: %w", c.GetVersion(), record.ErrNewer)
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

// SkipVersions leaves n versions of every name unused, even of names that it does not know: the history that a
// restore has dropped may have given them to other files.
func SkipVersions(tx *record.Txn, n uint32) {
	c := counters(tx)
	tx.Check(record.Each(tx.Batch, datasetsKey(), datasetsKey().End(), func(_ record.Key, h *Header) (bool, error) {
		c.VersionFloor = max(c.GetVersionFloor(), h.GetDataset().GetVersion())
		return true, nil
	}))
	c.VersionFloor += n
	tx.Put(countersKey(), c)
}

// VersionFloor is what a Seal must carry.
func VersionFloor(r pebble.Reader) (uint32, error) {
	c := &Counters{}
	_, err := record.Get(r, countersKey(), c)
	return c.GetVersionFloor(), err
}

// A registrar returns the ids of files, by the rules of one kind of append.
type registrar func(tx *record.Txn, claimant string, files []*api.File) []uint64

func registering(strict bool) registrar {
	return func(tx *record.Txn, claimant string, files []*api.File) []uint64 {
		return register(tx, claimant, strict, files)
	}
}

func appendFiles(tx *record.Txn, now time.Time, a *Append, ids registrar) (*api.Dataset, error) {
	h, known := a.draft(tx)
	d := h.GetDataset()
	end := a.GetOffset() + uint64(len(a.GetFiles()))
	repeat := known && end <= d.GetFiles()
	if n := len(a.GetFiles()); repeat && end == d.GetFiles() && n > 0 && a.name(n-1) != h.GetLastName() {
		// A folder has changed between two tries. Going on could skip a file.
		return nil, record.Refuse(record.ErrConflict, "key %q was used for another list of files: start again with another key", a.GetKey())
	}
	switch err := a.checkKey(h); {
	case err != nil:
		return nil, err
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
		if err := succeed(tx, d, a.GetSeal()); err != nil {
			return nil, err
		}
	}
	if !known {
		h.Id = newDatasetID(tx)
	}
	if len(a.GetFiles()) > 0 {
		page := &Page{Files: ids(tx, a.claimant(), a.GetFiles()), Names: a.GetNames(), Variants: a.GetVariants()}
		for _, f := range a.GetFiles() {
			page.Sizes = append(page.Sizes, f.GetSize())
			d.Bytes += f.GetSize()
		}
		tx.Put(pagesKey(h.GetId()).U64(end), page)
	}
	h.LastName, h.Seal, d.Files, d.AddedMs = last, a.GetSeal(), end, now.UnixMilli()
	d.Meta = a.GetMeta()
	tx.Put(draftKey(a.GetOwner(), a.GetKey()), h)
	if a.GetSeal() == nil {
		return nil, nil
	}
	tx.Put(versionKey(d.GetName(), d.GetVersion()), h)
	return d, nil
}

// draft returns the header of the dataset that an append is for, and whether that has been begun.
func (a *Append) draft(tx *record.Txn) (_ *Header, known bool) {
	h := &Header{Dataset: &api.Dataset{Name: a.GetName(), Owner: a.GetOwner()}}
	return h, tx.Get(draftKey(a.GetOwner(), a.GetKey()), h)
}

func (a *Append) checkKey(draft *Header) error {
	if draft.GetRemoved() {
		return record.Refuse(record.ErrConflict, "the request with key %q has been given up: start again with another key", a.GetKey())
	} else if name := draft.GetDataset().GetName(); name != a.GetName() {
		return record.Refuse(record.ErrConflict, "key %q was used for the dataset %s: choose another key", a.GetKey(), name)
	}
	return nil
}

// checkTotal refuses new files whose sizes would make the dataset's overflow.
func (a *Append) checkTotal(tx *record.Txn) error {
	h, _ := a.draft(tx)
	if a.GetOffset() != h.GetDataset().GetFiles() {
		return nil
	}
	room := math.MaxInt64 - h.GetDataset().GetBytes()
	for _, f := range a.GetFiles() {
		if room -= f.GetSize(); room < 0 {
			return record.Refuse(record.ErrInvalid, "the files of dataset %s add up to 8 EiB or more: check the sizes in the list", a.GetName())
		}
	}
	return nil
}

func newDatasetID(tx *record.Txn) uint64 {
	c := counters(tx)
	c.Datasets++
	tx.Put(countersKey(), c)
	return c.GetDatasets()
}

func (a *Append) claimant() string {
	if a.GetUntrusted() {
		return a.GetOwner()
	}
	return ""
}

func (a *Append) name(i int) string {
	if len(a.GetNames()) > 0 {
		return a.GetNames()[i]
	}
	return a.GetFiles()[i].GetPath()
}

// checkOrder returns the last name of a, having checked that names rise from last.
func checkOrder(last string, a *Append) (string, error) {
	for i := range a.GetFiles() {
		name := a.name(i)
		if CompareNames(name, last, len(a.GetNames()) > 0) <= 0 {
			return "", record.Refuse(record.ErrInvalid, "%q comes after %q: a list sent in parts must be sorted, with each file once", name, last)
		}
		last = name
	}
	return last, nil
}

// Remove hides a dataset for good. Its files' entries stay, for the tasks that have frozen them.
func Remove(tx *record.Txn, h *Header, key string) {
	h.Removed, h.RemovalKey = true, key
	tx.Put(versionKey(h.GetDataset().GetName(), h.GetDataset().GetVersion()), h)
	h.dropFiles(tx)
}

func askWarm(tx *record.Txn, now time.Time, ref string) (*api.Dataset, error) {
	h, err := Find(tx.Batch, ref)
	if err != nil {
		if !errors.Is(err, record.ErrNotFound) {
			tx.Check(err)
		}
		return nil, err
	}
	h.WarmAskedMs = now.UnixMilli()
	tx.Put(versionKey(h.GetDataset().GetName(), h.GetDataset().GetVersion()), h)
	return h.GetDataset(), nil
}

func (h *Header) dropFiles(tx *record.Txn) {
	tx.DeleteAll(pagesKey(h.GetId()))
	if h.GetDataset().GetAliases() > 0 {
		tx.DeleteAll(aliasesKey(h.GetId()))
	}
}

// Holds reports whether the dataset that owner began under key was sealed, with its files in the upload named.
func Holds(r pebble.Reader, owner, key, upload string) (bool, error) {
	h := &Header{}
	_, err := record.Get(r, draftKey(owner, key), h)
	return h.GetDataset().GetVersion() > 0 && h.GetSeal().GetUpload() == upload, err
}

// Abandon spoils a key that has made no dataset, so that a late copy of the request cannot make one either.
func Abandon(tx *record.Txn, owner, key string) {
	h := &Header{}
	if tx.Get(draftKey(owner, key), h) && h.GetDataset().GetVersion() > 0 {
		return
	}
	h.dropFiles(tx)
	tx.Put(draftKey(owner, key), &Header{Removed: true})
}
