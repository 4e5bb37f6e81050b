package workdir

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
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

// Dir is a sandbox's working directory. No name given to it can lead outside.
type Dir struct {
	*os.Root
	box *sandbox.Sandbox
}

// OpenWork opens the working directory, which the caller must close.
func (b *Box) OpenWork() (Dir, error) {
	root, err := os.OpenRoot(b.Work())
	return Dir{root, b.Sandbox}, err
}

// Give follows a successful creation of name, which has shown that its path stays inside.
func (w Dir) Give(name string) error { return w.box.Give(filepath.Join(w.Name(), name)) }

// Mkdirs makes a folder of the program's, and those above it.
func (w Dir) Mkdirs(dir string) error {
	if dir == "." {
		return nil
	}
	err := w.Mkdir(dir, 0o755)
	if errors.Is(err, fs.ErrNotExist) {
		if err = w.Mkdirs(path.Dir(dir)); err == nil {
			err = w.Mkdir(dir, 0o755)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return w.Give(dir)
}

// Write makes a file of the program's.
func (w Dir) Write(name string, executable bool, content io.Reader) error {
	if err := w.Mkdirs(path.Dir(name)); err != nil {
		return err
	}
	f, err := w.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, local.Mode(executable))
	if err != nil {
		return err
	}
	_, err = io.Copy(f, content)
	return errors.Join(err, execfile.Close(f, executable), w.Give(name))
}

// unpack copies a bundle in, and lists it.
func (w Dir) unpack(bundle local.Stamp) (Sent, error) {
	f, err := bundle.Open()
	if err != nil {
		return nil, err
	}
	defer f.Close()
	names, err := w.unpackEntries(bufio.NewReader(f))
	if _, damage := io.Copy(io.Discard, f); damage != nil { // only its end tells, and a damaged bundle is not its sender's fault
		return nil, damage
	}
	return names, err
}

// unended is a bundle that must not end before its own mark says so. Go's reader takes the end of any member for that.
type unended struct{ io.Reader }

func (u unended) Read(p []byte) (int, error) {
	n, err := u.Reader.Read(p)
	if errors.Is(err, io.EOF) {
		err = errors.New("the tar file is cut short")
	}
	return n, err
}

func (w Dir) unpackEntries(bundle io.Reader) (Sent, error) {
	names := Sent{}
	for archive := tar.NewReader(unended{bundle}); ; {
		var sum local.Summer
		h, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return names, nil
		}
		if err == nil && h.Typeflag == tar.TypeXGlobalHeader {
			continue
		}
		if err == nil {
			err = w.unpackEntry(h, archive, &sum)
		}
		if err == nil {
			var info fs.FileInfo
			info, err = w.Lstat(path.Clean(h.Name))
			names[path.Clean(h.Name)] = sentFile{FileInfo: info, sums: sum.Sums()}
		}
		if err != nil && !fault.OfMachine(err) {
			return nil, fault.Blame("cannot unpack what was sent: %v", err)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (w Dir) unpackEntry(h *tar.Header, content io.Reader, sum *local.Summer) error {
	name := path.Clean(h.Name)
	if err := CheckPath(name); err != nil {
		return err
	}
	switch h.Typeflag {
	case tar.TypeDir:
		return w.Mkdirs(name)
	case tar.TypeSymlink:
		if err := w.Mkdirs(path.Dir(name)); err != nil {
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
		if err := w.Write(name, h.Mode&0o100 != 0, io.TeeReader(content, sum)); err != nil {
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

// Inside is the directory's full path, as programs know it.
func (w Dir) Inside() string { return w.box.Inside(w.Name()) }

// Untar unpacks an archive into a new folder of the working directory.
func (b *Box) Untar(file local.Stamp, folder string) error {
	work, err := b.OpenWork()
	if err != nil {
		return err
	}
	defer work.Close()
	if err := work.Mkdirs(folder); err != nil {
		return err
	}
	tree, err := work.OpenRoot(folder)
	if err != nil {
		return err
	}
	defer tree.Close()
	_, err = Dir{tree, b.Sandbox}.unpack(file)
	return err
}
