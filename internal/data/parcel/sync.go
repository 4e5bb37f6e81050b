package parcel

import (
	"errors"
	"io"
	"os"
	"path"

	"example.org/tess/internal/platform/durable"
)

// UnpackDurably is Unpack for what may become the only copy. A file is on the disk before it has its name,
// and all names under root are when it returns.
func (m *Manifest) UnpackDurably(root *os.Root, files []File, from func(offset int64) io.Reader) error {
	return m.unpackDurably(root, files, from, durable.Sync)
}

func (m *Manifest) unpackDurably(root *os.Root, files []File, from func(int64) io.Reader, sync func(*os.File) error) error {
	if err := m.unpack(root, files, from, sync); err != nil {
		return err
	}
	synced := map[string]bool{}
	for _, f := range files {
		for dir := path.Dir(f.Name); !synced[dir]; dir = path.Dir(dir) {
			synced[dir] = true
			folder, err := root.Open(dir)
			if err == nil {
				err = errors.Join(sync(folder), folder.Close())
			}
			if err != nil {
				return f.local(err)
			}
		}
	}
	return nil
}
