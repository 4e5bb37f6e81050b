package pebbleio

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/platform/folder"
)

// Through returns the system's files, with the paths below an open folder leading into it wherever it has gone.
func Through(f *folder.Folder) vfs.FS { return through{vfs.Default, f} }

type through struct {
	vfs.FS
	f *folder.Folder
}

func (t through) Unwrap() vfs.FS { return t.FS }

func (t through) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	got, err := t.FS.Create(t.f.Via(name), c)
	return got, t.f.Plain(err)
}

func (t through) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	got, err := t.FS.Open(t.f.Via(name), opts...)
	return got, t.f.Plain(err)
}

func (t through) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	got, err := t.FS.OpenReadWrite(t.f.Via(name), c, opts...)
	return got, t.f.Plain(err)
}

func (t through) OpenDir(name string) (vfs.File, error) {
	got, err := t.FS.OpenDir(t.f.Via(name))
	return got, t.f.Plain(err)
}

func (t through) ReuseForWrite(from, to string, c vfs.DiskWriteCategory) (vfs.File, error) {
	got, err := t.FS.ReuseForWrite(t.f.Via(from), t.f.Via(to), c)
	return got, t.f.Plain(err)
}

func (t through) Lock(name string) (io.Closer, error) {
	got, err := t.FS.Lock(t.f.Via(name))
	return got, t.f.Plain(err)
}

func (t through) List(name string) ([]string, error) {
	got, err := t.FS.List(t.f.Via(name))
	return got, t.f.Plain(err)
}

func (t through) Stat(name string) (vfs.FileInfo, error) {
	got, err := t.FS.Stat(t.f.Via(name))
	return got, t.f.Plain(err)
}

func (t through) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	got, err := t.FS.GetDiskUsage(t.f.Via(name))
	return got, t.f.Plain(err)
}

func (t through) Link(from, to string) error { return t.f.Plain(t.FS.Link(t.f.Via(from), t.f.Via(to))) }

func (t through) Rename(from, to string) error {
	return t.f.Plain(t.FS.Rename(t.f.Via(from), t.f.Via(to)))
}

func (t through) Remove(name string) error { return t.f.Plain(t.FS.Remove(t.f.Via(name))) }

func (t through) RemoveAll(name string) error { return t.f.Plain(t.FS.RemoveAll(t.f.Via(name))) }

func (t through) MkdirAll(name string, perm os.FileMode) error {
	return t.f.Plain(t.FS.MkdirAll(t.f.Via(name), perm))
}
