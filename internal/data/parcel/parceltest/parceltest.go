// Package parceltest makes parcels for tests, and checks what was unpacked from them.
package parceltest

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"lukechampine.com/blake3"

	"example.org/tess/internal/data/parcel"
)

// Files maps names to contents.
type Files map[string][]byte

// Noise returns size bytes that depend only on the seed.
func Noise(seed string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(blake3.Sum256([]byte(seed))).Read(data)
	return data
}

// Parcel packs the files.
func (f Files) Parcel(t testing.TB) *parcel.Parcel {
	t.Helper()
	var sources []parcel.Source
	for name, data := range f {
		sources = append(sources, parcel.Bytes(name, data))
	}
	p, err := parcel.New(sources, nil)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// MustBeIn fails the test unless dir holds exactly the files.
func (f Files) MustBeIn(t testing.TB, dir string) {
	t.Helper()
	got, tree := Files{}, os.DirFS(dir)
	err := fs.WalkDir(tree, ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			got[name], err = fs.ReadFile(tree, name)
		}
		return err
	})
	if err != nil || !maps.EqualFunc(got, f, bytes.Equal) {
		t.Fatalf("%s has %v, want %v with their bytes (error: %v)", dir, slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(f)), err)
	}
}

// Flip damages the file under dir that holds data, in the middle of it, and reports whether there was one.
func Flip(t testing.TB, dir string, data []byte) (found bool) {
	t.Helper()
	tree := os.DirFS(dir)
	_ = fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, _ error) error {
		content, _ := fs.ReadFile(tree, name) // a folder, or a file that has just gone, holds nothing
		if at := bytes.Index(content, data); at >= 0 {
			at += len(data) / 2
			f, err := os.OpenFile(dir+"/"+name, os.O_WRONLY, 0)
			if err != nil {
				t.Fatal(err)
			}
			defer f.Close()
			_, err = f.WriteAt([]byte{^content[at]}, int64(at))
			found = err == nil
		}
		return nil
	})
	return found
}
