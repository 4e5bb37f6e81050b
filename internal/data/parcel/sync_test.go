package parcel

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAFileIsOnTheDiskBeforeItsName(t *testing.T) {
	dir := t.TempDir()
	p, err := New([]Source{Bytes("had", []byte("1")), Bytes("sub/new", []byte("22"))}, nil)
	root, rootErr := os.OpenRoot(dir)
	if err := errors.Join(err, rootErr, os.WriteFile(dir+"/had", []byte("1"), 0o644)); err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	data, _ := io.ReadAll(p.Open())
	var synced []string
	err = p.unpackDurably(root, p.Files, func(offset int64) io.Reader { return bytes.NewReader(data[offset:]) }, func(f *os.File) error {
		name, _ := filepath.Rel(dir, f.Name())
		if info, _ := os.Stat(f.Name()); strings.HasPrefix(name, partPrefix) && info != nil && info.Size() == 2 {
			name = "the whole part"
		}
		synced = append(synced, name)
		return nil
	})
	if want := []string{"had", "the whole part", ".", "sub"}; err != nil || !slices.Equal(synced, want) {
		t.Errorf("synced %q, %v; want %q", synced, err, want)
	}
}

func TestAnEmptyFileNeedsOnlyItsFoldersSync(t *testing.T) {
	dir := t.TempDir()
	p, err := New([]Source{Bytes("new", nil), Bytes("stale", nil)}, nil)
	root, rootErr := os.OpenRoot(dir)
	if err := errors.Join(err, rootErr, os.WriteFile(dir+"/stale", []byte("1"), 0o644)); err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	syncs := 0
	err = p.unpackDurably(root, p.Files, func(int64) io.Reader { return strings.NewReader("") }, func(*os.File) error { syncs++; return nil })
	if err != nil || syncs != 2 {
		t.Errorf("%d syncs, %v; want one for the file that is replaced, and one for the folder", syncs, err)
	}
	for _, f := range p.Files {
		if data, err := root.ReadFile(f.Name); err != nil || len(data) > 0 {
			t.Errorf("%s has %q, %v", f.Name, data, err)
		}
	}
}
