package queue

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/record"
)

// Unnamed lists the tombstoned objects, as prefixes, whose entries in the catalogue no task or dataset names. None can come
// to, since whatever names something removed is refused. It reads every task if there are candidates, so it is a chore.
func Unnamed(r pebble.Reader) (objects []string, err error) {
	tombstoned, err := catalog.ListTombstoned(r)
	if err != nil {
		return nil, err
	}
	var uploads []string
	err = catalog.Objects(r, "upload/", func(object string) error {
		found, err := record.Get(r, uploadKey(uploadID(object)), &Reservation{})
		if !found {
			uploads = append(uploads, object)
		}
		return err
	})
	if err != nil || len(tombstoned)+len(uploads) == 0 {
		return nil, err
	}
	sources, read := map[uint64]bool{}, map[string]bool{}
	err = catalog.List(r, func(h *catalog.Header) {
		for _, source := range h.GetSeal().Sources() {
			sources[source.GetTask()] = true
		}
	})
	if err != nil {
		return nil, err
	}
	err = record.Each(r, infoKey(0), infoKey(math.MaxUint64), func(_ record.Key, info *Info) (bool, error) {
		for _, source := range info.GetSources() {
			sources[source] = true
		}
		for _, object := range info.GetReadUploads() {
			read[object] = true
		}
		return true, nil
	})
	for _, b := range tombstoned {
		if !sources[b.GetSource()] {
			objects = append(objects, b.GetObjects())
		}
	}
	return append(objects, slices.DeleteFunc(uploads, func(object string) bool { return read[object] })...), err
}
