package shaper

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync"

	"golang.org/x/net/webdav"

	"example.org/tess/internal/bench/scenario"
)

// heldBytes bounds the contents that an archive keeps, since an origin asks for one file many times in a row.
const heldBytes = 512 << 20

// made is a folder of holes whose contents are made from their seeds when they are read, so an archive may be larger than any disk.
type made struct {
	webdav.Dir
	archive *scenario.Archive
	files   map[string]*scenario.File // by path

	mu            sync.Mutex
	latest, older map[*scenario.File]func() []byte
	latestBytes   int64
}

// Made returns the files of a scenario that have holes of their sizes in dir.
func Made(s *scenario.Scenario, archive *scenario.Archive, dir string) webdav.FileSystem {
	m := &made{Dir: webdav.Dir(dir), archive: archive, files: map[string]*scenario.File{}}
	for i := range s.Files {
		m.files[s.Files[i].Path()] = &s.Files[i]
	}
	return m
}

func (m *made) content(f *scenario.File) []byte {
	m.mu.Lock()
	content := m.latest[f]
	if content == nil {
		if content = m.older[f]; content == nil {
			content = sync.OnceValue(func() []byte { return m.archive.Stored(f) })
		}
		if m.latestBytes += f.Size; m.latest == nil || m.latestBytes > heldBytes/2 {
			m.latest, m.older, m.latestBytes = map[*scenario.File]func() []byte{}, m.latest, f.Size
		}
		m.latest[f] = content
	}
	m.mu.Unlock()
	return content()
}

func (m *made) OpenFile(ctx context.Context, name string, flag int, perm os.FileMode) (webdav.File, error) {
	hole, err := m.Dir.OpenFile(ctx, name, flag, perm)
	if f := m.files[strings.TrimLeft(name, "/")]; err == nil && f != nil {
		return &madeFile{hole, sync.OnceValue(func() []byte { return m.content(f) })}, nil
	}
	return hole, err
}

// A madeFile has its hole keep the offset.
type madeFile struct {
	webdav.File
	content func() []byte
}

func (f *madeFile) Read(p []byte) (int, error) {
	at, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	n, err := bytes.NewReader(f.content()[min(at, int64(len(f.content()))):]).Read(p)
	if err == nil {
		_, err = f.Seek(int64(n), io.SeekCurrent)
	}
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
