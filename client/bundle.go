package client

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/units"
)

// Limits on what one task sends. Every machine that runs one of its jobs fetches all of it.
const (
	MaxSendBytes  = 1 << 30
	MaxSendFiles  = 100_000
	MaxImageBytes = 20 << 30
	maxImageFiles = 2_000_000
)

// File is a file or folder to send.
type File struct {
	Path string // on this machine
	Name string // where it arrives; the default is Path's last element, and "." spreads a folder's contents
	Data []byte // if Path is empty, the contents, which arrive executable
}

func (f File) name() string {
	if f.Name != "" {
		return path.Clean(f.Name)
	}
	if base := filepath.Base(f.Path); base != ".." {
		return base
	}
	return "."
}

// tree is a set of local files by the names under which they arrive. It records no times or
// owners, so the same files always make the same bytes, and a repeated submission is recognised.
type tree struct {
	entries            map[string]entry
	bytes              int64
	maxBytes, maxFiles int64
	links              linkRule
	base               string // a tar file whose entries are kept too, except at or under the names sent now
}

type entry struct {
	File
	header tar.Header
}

// linkRule says which symbolic links inside a folder are sent as links. The rest are followed.
type linkRule int

const (
	keepNoLinks linkRule = iota
	keepInnerLinks
	keepAllLinks
)

func (t *tree) addAll(files []File) error {
	t.entries = map[string]entry{}
	for _, f := range files {
		name := f.name()
		if !fs.ValidPath(name) {
			return fmt.Errorf("%q is not a relative UTF-8 path to send a file under", name)
		}
		var err error
		if f.Path == "" {
			err = t.put(entry{f, tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o755, Size: int64(len(f.Data))}})
		} else {
			err = t.follow(f.Path, name, nil)
		}
		if missing, ok := errors.AsType[*fs.PathError](err); ok {
			return fmt.Errorf("cannot send %s: %w", missing.Path, missing.Err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// follow adds what local is or points to. above holds the folders being walked, outermost first.
func (t *tree) follow(local, name string, above []fs.FileInfo) error {
	info, err := os.Stat(local)
	if err != nil {
		return err
	}
	e := entry{File{Path: local}, tar.Header{Name: name, Mode: 0o755}}
	switch {
	case info.Mode().IsRegular():
		if info.Mode()&0o100 == 0 {
			e.header.Mode = 0o644
		}
		e.header.Typeflag, e.header.Size = tar.TypeReg, info.Size()
		return t.put(e)
	case !info.IsDir() && t.links == keepAllLinks:
		return nil // an image's devices and sockets mean nothing on another machine
	case !info.IsDir():
		return fmt.Errorf("cannot send %s: it is neither a file nor a folder", local)
	case slices.ContainsFunc(above, func(dir fs.FileInfo) bool { return os.SameFile(dir, info) }):
		return fmt.Errorf("cannot send %s: it links to a folder that contains it", local)
	}
	if e.header.Typeflag = tar.TypeDir; name != "." {
		if err := t.put(e); err != nil {
			return err
		}
	}
	children, err := os.ReadDir(local)
	for _, child := range children {
		if err != nil {
			break
		}
		childLocal, childName := filepath.Join(local, child.Name()), path.Join(name, child.Name())
		if target := t.keptLink(childLocal, child); target != "" {
			err = t.put(entry{File{Path: childLocal}, tar.Header{Typeflag: tar.TypeSymlink, Name: childName, Linkname: target, Mode: 0o777}})
		} else {
			err = t.follow(childLocal, childName, append(above, info))
		}
	}
	return err
}

// keptLink returns the target of a link that is sent as a link, or "". An inner link points to its
// own folder or below, as lib.so does to lib.so.1, so it arrives with its target.
func (t *tree) keptLink(local string, e fs.DirEntry) string {
	if e.Type() != fs.ModeSymlink || t.links == keepNoLinks {
		return ""
	}
	target, _ := os.Readlink(local)
	if t.links == keepAllLinks || filepath.IsLocal(target) {
		return target
	}
	return ""
}

func (t *tree) put(e entry) error {
	if old, taken := t.entries[e.header.Name]; taken {
		bothDirs := old.header.Typeflag == tar.TypeDir && e.header.Typeflag == tar.TypeDir
		if bothDirs || e.Path != "" && filepath.Clean(old.Path) == filepath.Clean(e.Path) {
			return nil
		}
		return fmt.Errorf("%s and %s would both arrive as %s: rename one, or send their folders", old.Path, e.Path, e.header.Name)
	}
	t.entries[e.header.Name] = e
	if t.bytes += e.header.Size; t.bytes > t.maxBytes || int64(len(t.entries)) > t.maxFiles {
		return fmt.Errorf("too much to send at %s: the limit is %s in %d files; software goes in an image, and data in a dataset",
			e.Path, units.Size(t.maxBytes), t.maxFiles)
	}
	return nil
}

func (e entry) open() (io.ReadCloser, error) {
	if e.Path == "" {
		return io.NopCloser(bytes.NewReader(e.Data)), nil
	}
	return os.Open(e.Path)
}

// asTar is the tree as one tar file, which is made afresh each time it is read and never stored here.
func (t *tree) asTar(name string) parcel.Source {
	return parcel.Source{Name: name, Open: func() (io.ReadCloser, error) {
		r, w := io.Pipe()
		go func() { w.CloseWithError(t.writeTar(w)) }()
		return r, nil
	}}
}

func (t *tree) writeTar(w io.Writer) error {
	buffered := bufio.NewWriterSize(w, 256<<10)
	archive := tar.NewWriter(buffered)
	if t.base != "" {
		if err := t.copyBase(archive); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(t.entries)) {
		e := t.entries[name]
		if err := archive.WriteHeader(&e.header); err != nil {
			return err
		}
		if e.header.Typeflag != tar.TypeReg {
			continue
		}
		r, err := e.open()
		if err != nil {
			return err
		}
		_, err = io.Copy(archive, r)
		if err = errors.Join(err, archive.Flush(), r.Close()); err != nil {
			return fmt.Errorf("%s changed or could not be read while it was being sent: %w", e.Path, err)
		}
	}
	return errors.Join(archive.Close(), buffered.Flush())
}

func (t *tree) copyBase(to *tar.Writer) error {
	f, err := os.Open(t.base)
	if err != nil {
		return err
	}
	defer f.Close()
	for from := tar.NewReader(f); ; {
		header, err := from.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the files that were sent before: %w", err)
		}
		if t.replaces(header.Name) {
			continue
		}
		if err := to.WriteHeader(header); err != nil {
			return err
		}
		if _, err := io.Copy(to, from); err != nil {
			return err
		}
	}
}

func (t *tree) replaces(name string) bool {
	for name = path.Clean(name); name != "." && name != "/"; name = path.Dir(name) {
		if _, sent := t.entries[name]; sent {
			return true
		}
	}
	return false
}

// software is what a task brings with it. The bundle and the image are each the one member of an upload.
type software struct {
	bundle, image []parcel.Source
	arch          string
}

// gatherSoftware lists the files to send, over those in the tar file base if one is named.
func gatherSoftware(base string, send []File, imagePath string) (s software, err error) {
	if len(send) > 0 {
		t := &tree{maxBytes: MaxSendBytes, maxFiles: MaxSendFiles, links: keepInnerLinks, base: base}
		if err := t.addAll(send); err != nil {
			return s, err
		}
		s.bundle, s.arch = []parcel.Source{t.asTar("bundle.tar")}, t.arch()
	}
	if imagePath != "" {
		t := &tree{maxBytes: MaxImageBytes, maxFiles: maxImageFiles, links: keepAllLinks}
		if err := t.addAll([]File{{Path: imagePath, Name: "."}}); err != nil {
			return s, err
		}
		s.image, s.arch = []parcel.Source{t.asTar("image.tar")}, cmp.Or(t.arch(), s.arch)
		if file, isFile := t.entries["."]; isFile {
			s.image = []parcel.Source{{Name: "image.sif", Open: file.open}}
		}
	}
	return s, nil
}

// Check reports what Submit would find wrong with the local files, without sending them.
func (s Submission) Check() error {
	_, err := gatherSoftware("", s.Send, s.Image)
	return err
}
