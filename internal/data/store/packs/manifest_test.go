package packs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/platform/pebbleio"
)

// With its manifest's second record, Pebble loses count of its writes, and gives their numbers out again.
func TestAFlipAnywhereInTheIndexsManifestCostsNothing(t *testing.T) {
	sound := t.TempDir()
	s := open(t, Config{Dir: sound})
	ids := fill(t, s, "before/", 4)
	check(t, errors.Join(s.Close(), os.RemoveAll(sound+"/index")))
	s = open(t, Config{Dir: sound}) // a rebuilt index is numbered as the next rebuild would be
	check(t, errors.Join(s.index.Flush(), s.Close()))
	index, err := pebble.Open(sound+"/index", &pebble.Options{DisableWAL: true, DisableAutomaticCompactions: true, Logger: pebbleio.Logger{To: s.cfg.Log}})
	check(t, err)
	check(t, errors.Join(index.Delete([]byte("none"), pebble.NoSync), index.Flush(), index.Close())) // this begins a manifest
	manifests, _ := filepath.Glob(sound + "/index/MANIFEST-*")
	newest := manifests[len(manifests)-1]
	data, err := os.ReadFile(newest)
	check(t, err)
	for at := 0; at < len(data); at += 11 {
		dir := t.TempDir()
		check(t, os.CopyFS(dir, os.DirFS(sound)))
		data[at] ^= 1
		check(t, os.WriteFile(filepath.Join(dir, "index", filepath.Base(newest)), data, 0o600))
		data[at] ^= 1
		s = open(t, Config{Dir: dir})
		all := append(fill(t, s, "after/", 2), ids...)
		check(t, errors.Join(s.index.Flush(), s.index.Compact(t.Context(), []byte{0}, []byte{255}, false)))
		if usage, _ := s.Usage(); countWhole(s, all) != 6 || usage.Objects != 6 {
			t.Errorf("with byte %d flipped, %d of 6 are whole, and %d are counted", at, countWhole(s, all), usage.Objects)
		}
		check(t, s.Close())
	}
}
