package shaper

import (
	"context"
	"io"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/net/webdav"

	"example.org/tess/internal/bench/scenario"
)

// made is a folder of holes whose contents are made from their seeds when they are read, so an archive may be larger than any disk.
type made struct {
	webdav.Dir
	archive *scenario.Archive
	files   map[string]*scenario.File // by path
}

// Made returns the files of a scenario that have holes of their sizes in dir.
func Made(s *scenario.Scenario, archive *scenario.Archive, dir string) webdav.FileSystem {
	m := &made{Dir: webdav.Dir(dir), archive: archive, files: map[string]*scenario.File{}}
	for i := range s.Files {
		m.files[s.Files[i].Path()] = &s.Files[i]
	}
	return m
}

func (m *made) OpenFile(ctx context.Context, name string, flag int, perm os.FileMode) (webdav.File, error) {
	hole, err := m.Dir.OpenFile(ctx, name, flag, perm)
	if f := m.files[strings.TrimLeft(name, "/")]; err == nil && f != nil {
		return &madeFile{hole, m.archive, f}, nil
	}
	return hole, err
}

// A madeFile has its hole keep the offset.
type madeFile struct {
	webdav.File
	archive *scenario.Archive
	file    *scenario.File
}

func (f *madeFile) Read(p []byte) (int, error) {
	at, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	n := f.archive.ReadStored(f.file, p, at)
	if n == 0 && len(p) > 0 {
		return 0, io.EOF
	}
	_, err = f.Seek(int64(n), io.SeekCurrent)
	return n, err
}

func (f *madeFile) Stat() (fs.FileInfo, error) {
	info, err := f.File.Stat()
	return untyped{info}, err
}

// untyped keeps a listing from reading each file to guess its type.
type untyped struct{ fs.FileInfo }

func (untyped) ContentType(context.Context) (string, error) { return octets, nil }

const octets = "application/octet-stream"
