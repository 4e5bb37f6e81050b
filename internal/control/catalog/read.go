package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sort"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// File reads an entry.
func File(r pebble.Reader, id uint64) (*api.File, error) {
	return readFile(r, id, func() (uint32, error) { return VersionFloor(r) })
}

// Files returns File for one snapshot. It reads only once what all entries depend on.
func Files(r pebble.Reader) func(id uint64) (*api.File, error) {
	floor := sync.OnceValues(func() (uint32, error) { return VersionFloor(r) })
	return func(id uint64) (*api.File, error) { return readFile(r, id, floor) }
}

func readFile(r pebble.Reader, id uint64, versionFloor func() (uint32, error)) (*api.File, error) {
	f := &api.File{}
	found, err := record.Get(r, fileKey(id), f)
	if err == nil && !found {
		return nil, record.Refuse(record.ErrNotFound, "the catalogue has no file %d", id)
	} else if err == nil {
		f.Restore, err = restoreSince(r, f, versionFloor)
	}
	return f, err
}

// Find reads the dataset that a user calls NAME or NAME@VERSION.
func Find(r pebble.Reader, ref string) (*Header, error) {
	h, err := Recall(r, ref)
	if h.GetRemoved() {
		return nil, record.Refuse(record.ErrNotFound, "the dataset %s has been removed", h.Ref())
	}
	return h, err
}

// Recall is Find, but returns a removed dataset too, if ref names its version or no other remains.
func Recall(r pebble.Reader, ref string) (*Header, error) {
	name, suffix, versioned := strings.Cut(ref, "@")
	h, err := newest(r, name, remains)
	if h == nil && err == nil {
		h, err = newest(r, name, (*Header).GetRemoved)
	}
	if err != nil {
		return nil, err
	}
	if h == nil {
		return nil, record.Refuse(record.ErrNotFound, "there is no dataset %q: see `tess dataset list`", name)
	}
	if !versioned {
		return h, nil
	}
	latest := h.Ref()
	v, parseErr := strconv.ParseUint(suffix, 10, 32)
	found, err := record.Get(r, versionKey(name, uint32(v)), h)
	if err == nil && (parseErr != nil || !found) {
		return nil, record.Refuse(record.ErrNotFound, "there is no dataset %q: the newest version is %s", ref, latest)
	}
	return h, err
}

// FindToRemove reads the dataset that a removal means, which has been removed if its key has been used.
// A bare name must leave no doubt.
func FindToRemove(r pebble.Reader, ref, key string) (*Header, error) {
	name, _, versioned := strings.Cut(ref, "@")
	if done, err := newest(r, name, func(h *Header) bool { return key != "" && h.GetRemovalKey() == key }); done != nil || err != nil {
		return done, err
	}
	h, err := Find(r, ref)
	if err != nil || versioned {
		return h, err
	}
	other, err := newest(r, name, func(other *Header) bool { return remains(other) && other.GetId() != h.GetId() })
	if other != nil {
		return nil, record.Refuse(record.ErrInvalid, "%s has several versions: name one, as in %s", name, other.Ref())
	}
	return h, err
}

func remains(h *Header) bool { return !h.GetRemoved() }

// newest returns the newest version of a name that pick accepts, or nil.
func newest(r pebble.Reader, name string, pick func(*Header) bool) (found *Header, err error) {
	err = record.Each(r, nameKey(name), nameKey(name).End(), func(_ record.Key, h *Header) (bool, error) {
		if pick(h) {
			found = h
		}
		return found == nil, nil
	})
	return found, err
}

// EveryVersion lists those of a name, removed ones too, newest first.
func EveryVersion(r pebble.Reader, name string) (versions []*Header, err error) {
	_, err = newest(r, name, func(h *Header) bool { versions = append(versions, h); return false })
	return versions, err
}

// List calls fn with every dataset, in name order and newest version first.
func List(r pebble.Reader, fn func(*Header)) error {
	return record.Each(r, datasetsKey(), datasetsKey().End(), func(_ record.Key, h *Header) (bool, error) {
		if remains(h) {
			fn(h)
		}
		return true, nil
	})
}

// Ref names the dataset for good, as NAME@VERSION.
func (h *Header) Ref() string {
	return fmt.Sprintf("%s@%d", h.GetDataset().GetName(), h.GetDataset().GetVersion())
}

// A Member is one file of a dataset.
type Member struct {
	File    uint64
	Size    int64
	Name    string // empty if it goes by its path
	Variant uint32
}

// Members calls fn with the dataset's files in order, from the one at index from, until it returns false.
func (h *Header) Members(r pebble.Reader, from uint64, fn func(Member) (bool, error)) error {
	if from >= h.GetDataset().GetFiles() {
		return nil
	}
	pages := pagesKey(h.GetId())
	return record.Each(r, pages.U64(from+1), pages.End(), func(key record.Key, p *Page) (bool, error) {
		start := key.LastU64() - uint64(len(p.GetFiles()))
		for i := max(from, start) - start; i < uint64(len(p.GetFiles())); i++ {
			m := Member{File: p.GetFiles()[i], Size: p.GetSizes()[i]}
			if len(p.GetNames()) > 0 {
				m.Name = p.GetNames()[i]
			}
			if len(p.GetVariants()) > 0 {
				m.Variant = p.GetVariants()[i]
			}
			if more, err := fn(m); !more || err != nil {
				return false, err
			}
		}
		return true, nil
	})
}

// Search finds the file that has a name in the dataset, among its aliases or by bisection.
func (h *Header) Search(r pebble.Reader, name string) (*api.File, error) {
	if f, err := h.alias(r, name); f != nil || err != nil {
		return f, err
	}
	var found *api.File
	var failure error
	_, ok := sort.Find(int(h.GetDataset().GetFiles()), func(i int) (order int) {
		err := h.Members(r, uint64(i), func(m Member) (bool, error) {
			f, err := File(r, m.File)
			order = CompareNames(name, cmp.Or(m.Name, f.GetPath()), m.Name != "")
			if order == 0 {
				found = f
			}
			return false, err
		})
		failure = cmp.Or(failure, err)
		return order
	})
	if failure == nil && !ok {
		return nil, record.Refuse(record.ErrNotFound, "the dataset %s has no file %q", h.Ref(), name)
	}
	return found, failure
}

// SearchAll calls fn with each file that has one of the names.
func (h *Header) SearchAll(r pebble.Reader, names map[string]bool, fn func(name string, f *api.File) error) error {
	const searchCost = 100 // in members read in order
	if uint64(len(names))*searchCost > h.GetDataset().GetFiles() {
		names = maps.Clone(names)
		for name := range names {
			f, err := h.alias(r, name)
			if f != nil && err == nil {
				delete(names, name)
				err = fn(name, f)
			}
			if err != nil {
				return err
			}
		}
		return h.Members(r, 0, func(m Member) (bool, error) {
			if m.Name != "" && !names[m.Name] {
				return true, nil
			}
			f, err := File(r, m.File)
			if name := cmp.Or(m.Name, f.GetPath()); err == nil && names[name] {
				err = fn(name, f)
			}
			return true, err
		})
	}
	for name := range names {
		f, err := h.Search(r, name)
		if err == nil {
			err = fn(name, f)
		}
		if err != nil && !errors.Is(err, record.ErrNotFound) {
			return err
		}
	}
	return nil
}

// CompareNames orders a dataset's files. Paths go in byte order. A task's outputs are numbered, as JOB/NAME
// or TASK.JOB/NAME, and go by those numbers first.
func CompareNames(a, b string, numbered bool) int {
	if numbered {
		x, y := taskDigits(a), taskDigits(b)
		return cmp.Or(cmp.Compare(len(x), len(y)), cmp.Compare(x, y), cmp.Compare(strings.IndexByte(a, '/'), strings.IndexByte(b, '/')), cmp.Compare(a, b))
	}
	return cmp.Compare(a, b)
}
