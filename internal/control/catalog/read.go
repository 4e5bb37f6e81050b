package catalog

import (
	"cmp"
	"fmt"
	"sort"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// File reads an entry.
func File(r pebble.Reader, id uint64) (*api.File, error) {
	f := &api.File{}
	found, err := record.Get(r, fileKey(id), f)
	if err == nil && !found {
		return nil, record.Refuse(record.ErrNotFound, "the catalogue has no file %d", id)
	}
	return f, err
}

// Lookup finds the newest entry for a path in a store object, or in the archive if object is empty.
// It returns nil if there is none.
func Lookup(r pebble.Reader, object, path string) (*api.File, error) {
	id, err := record.Bytes(r, placeKey(&api.File{Object: object, Path: path}))
	if id == nil {
		return nil, err
	}
	return File(r, record.Key(id).LastU64())
}

// Find reads the dataset that a user calls NAME or NAME@VERSION.
func Find(r pebble.Reader, ref string) (*Header, error) {
	name, suffix, versioned := strings.Cut(ref, "@")
	h, err := newest(r, name)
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

func newest(r pebble.Reader, name string) (h *Header, err error) {
	err = record.Each(r, nameKey(name), nameKey(name).End(), func(_ record.Key, first *Header) (bool, error) {
		h = first
		return false, nil
	})
	return h, err
}

// List calls fn with every dataset, in name order and newest version first.
func List(r pebble.Reader, fn func(*Header)) error {
	return record.Each(r, datasetsKey(), datasetsKey().End(), func(_ record.Key, h *Header) (bool, error) {
		fn(h)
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

// Search finds the file that has a name in the dataset, by bisection.
func (h *Header) Search(r pebble.Reader, name string) (*api.File, error) {
	var found *api.File
	var failure error
	_, ok := sort.Find(int(h.GetDataset().GetFiles()), func(i int) (order int) {
		err := h.Members(r, uint64(i), func(m Member) (bool, error) {
			f, err := File(r, m.File)
			if order = CompareNames(name, cmp.Or(m.Name, f.GetPath()), m.Name != ""); order == 0 {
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

// CompareNames orders a dataset's files. Paths go in byte order. A task's outputs are numbered, as JOB/NAME,
// and go by job first.
func CompareNames(a, b string, numbered bool) int {
	if numbered {
		return cmp.Or(cmp.Compare(strings.IndexByte(a, '/'), strings.IndexByte(b, '/')), cmp.Compare(a, b))
	}
	return cmp.Compare(a, b)
}
