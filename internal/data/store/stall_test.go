package store

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

func TestAnUploadThatStallsGivesUpItsRoom(t *testing.T) {
	t.Parallel()
	const object = "task/1/0/1/"
	g := newGrid(t, Config{Capacity: 4 << 20}, "s0", "s1")
	s, p := g.stores[0], parceltest.Files{"f": parceltest.Noise("", 1<<20)}.Parcel(t)
	partial := map[string]string{ // where each kind of upload is gathered
		storeclient.ObjectPath + storeclient.Query(object, p.Hash): filepath.Join(s.Dir, "objects", "incoming"),
		filePath + "?name=f&object=" + object:                      filepath.Join(s.Dir, "spool"),
	}
	for path := range partial {
		rest, frozen := io.Pipe()
		defer frozen.Close()
		request := liveness.Request{Method: http.MethodPut, Address: s.Address, Path: path, Token: g.capability(&api.Claims{WriteObject: object}),
			Body: io.NopCloser(io.MultiReader(io.LimitReader(p.Open(), p.Size/2), rest)), Size: p.Size}
		go func() { _, _ = g.raw.Fetch(t.Context(), request, time.Hour) }()
	}
	for _, files := range []int{1, 0} {
		for _, dir := range partial {
			waittest.Until(t, "an upload begins and is ended in "+dir, func() bool {
				found, err := os.ReadDir(dir)
				check(t, err)
				return len(found) == files
			})
		}
	}
	_, err := g.put(object, parceltest.Files{"f": parceltest.Noise("", 7<<19)}.Parcel(t))
	check(t, err)
}
