package simdisk

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A File is a regular one, or a folder.
type File struct {
	Data    []byte
	Mode    fs.FileMode
	Written time.Time
}

// An Image is all that a folder holds, by paths within it.
type Image map[string]File

// Take copies a folder in which nothing is changing. That is what a killed process leaves.
func Take(dir string) (Image, error) {
	image := Image{}
	return image, fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && path != "." {
			image[path], err = read(filepath.Join(dir, path))
		}
		return err
	})
}

func read(path string) (f File, _ error) {
	info, err := os.Stat(path)
	if err != nil {
		return f, err
	}
	if f.Mode, f.Written = info.Mode(), info.ModTime(); info.Mode().IsRegular() {
		f.Data, err = os.ReadFile(path)
	}
	return f, err
}

// Paths lists the image's files in order, which puts a folder before what it holds.
func (im Image) Paths() []string { return slices.Sorted(maps.Keys(im)) }

// Put makes dir hold the image and nothing else. Files that are there already keep their inodes.
func (im Image) Put(dir string) error {
	now, err := Take(dir)
	for path, f := range now {
		if want, ok := im[path]; !ok || want.Mode.IsDir() != f.Mode.IsDir() {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, path)))
		}
	}
	for _, name := range im.Paths() {
		f, path := im[name], filepath.Join(dir, name)
		if f.Mode.IsDir() {
			err = errors.Join(err, os.MkdirAll(path, f.Mode.Perm()))
		} else if there, ok := now[name]; !ok || !bytes.Equal(there.Data, f.Data) {
			_ = os.Chmod(path, 0o600) // it may be missing
			err = errors.Join(err, os.WriteFile(path, f.Data, 0o600), os.Chmod(path, f.Mode.Perm()), os.Chtimes(path, f.Written, f.Written))
		}
	}
	return err
}
