package job

import (
	"archive/tar"
	"bufio"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"example.org/tess/internal/platform/execfile"
	"example.org/tess/internal/site/sandbox"
)

// workdir is a sandbox's working directory. No name given to it can lead outside.
type workdir struct {
	*os.Root
	box *sandbox.Sandbox
}

// openWork opens the working directory, which the caller must close.
func (b *cell) openWork() (workdir, error) {
	root, err := os.OpenRoot(b.Work())
	return workdir{root, b.Sandbox}, err
}

// give follows a successful creation of name, which has shown that its path stays inside.
func (w workdir) give(name string) error { return w.box.Give(filepath.Join(w.Name(), name)) }

func (w workdir) mkdirs(dir string) error {
	if dir == "." {
		return nil
	}
	err := w.Mkdir(dir, 0o755)
	if errors.Is(err, fs.ErrNotExist) {
		if err = w.mkdirs(path.Dir(dir)); err == nil {
			err = w.Mkdir(dir, 0o755)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return w.give(dir)
}

func (w workdir) write(name string, executable bool, content io.Reader) error {
	if err := w.mkdirs(path.Dir(name)); err != nil {
		return err
	}
	f, err := w.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode(executable))
	if err != nil {
		return err
	}
	_, err = io.Copy(f, content)
	return errors.Join(err, execfile.Close(f, executable), w.give(name))
}

// unpack copies a bundle in, and lists it.
func (w workdir) unpack(bundle string) (sentFiles, error) {
	f, err := os.Open(bundle)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	names := sentFiles{}
	for archive := tar.NewReader(bufio.NewReader(f)); ; {
		h, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return names, nil
		}
		if err == nil && h.Typeflag == tar.TypeXGlobalHeader {
			continue
		}
		if err == nil {
			err = w.unpackEntry(h, archive)
		}
		if err == nil {
			var info fs.FileInfo
			info, err = w.Lstat(path.Clean(h.Name))
			names[path.Clean(h.Name)] = sentFile{FileInfo: info}
		}
		if err != nil && !machineFault(err) {
			return nil, blame("cannot unpack what was sent: %v", err)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (w workdir) unpackEntry(h *tar.Header, content io.Reader) error {
	name := path.Clean(h.Name)
	if err := checkPath(name); err != nil {
		return err
	}
	switch h.Typeflag {
	case tar.TypeDir:
		return w.mkdirs(name)
	case tar.TypeSymlink:
		if err := w.mkdirs(path.Dir(name)); err != nil {
			return err
		}
		return w.Symlink(h.Linkname, name)
	case tar.TypeLink:
		if path.Clean(h.Linkname) == name {
			return nil
		}
		first, err := w.Open(h.Linkname)
		if err != nil {
			return err
		}
		defer first.Close()
		content = first
		fallthrough
	case tar.TypeReg:
		if err := w.write(name, h.Mode&0o100 != 0, content); err != nil {
			return err
		}
		date := h.ModTime
		if date.Unix() == 0 { // it has none, and some programs refuse 1970
			date = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
		}
		return w.Chtimes(name, date, date)
	default:
		return errors.New(name + " is not a file, folder or link")
	}
}

// inside is the directory's full path, as programs know it.
func (w workdir) inside() string { return w.box.Inside(w.Name()) }

// untar unpacks an archive into a new folder of the working directory.
func (b *cell) untar(file, folder string) error {
	work, err := b.openWork()
	if err != nil {
		return err
	}
	defer work.Close()
	if err := work.mkdirs(folder); err != nil {
		return err
	}
	tree, err := work.OpenRoot(folder)
	if err != nil {
		return err
	}
	defer tree.Close()
	_, err = workdir{tree, b.Sandbox}.unpack(file)
	return err
}
