package client

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"example.org/tess/internal/condor"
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

// tree is a set of local files by the names under which they arrive. It records no owners, and of
// dates only their order, so the same files make the same bytes, and a repeated submission is recognised.
type tree struct {
	entries            map[string]entry
	bytes              int64
	maxBytes, maxFiles int64
	links              linkRule
	base               string // a tar file whose entries are kept too, except at or under the names sent now
}

type entry struct {
	File
	header   tar.Header
	modified time.Time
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
			err = t.put(entry{File: f, header: tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o755, Size: int64(len(f.Data))}})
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
	if target, notLink := os.Readlink(local); err != nil && notLink == nil {
		return fmt.Errorf("cannot send %s: it is a link to %s: %w", local, target, errors.Unwrap(err))
	} else if err != nil {
		return err
	}
	e := entry{File{Path: local}, tar.Header{Name: name, Mode: 0o755}, info.ModTime()}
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
			err = t.put(entry{File: File{Path: childLocal}, header: tar.Header{Typeflag: tar.TypeSymlink, Name: childName, Linkname: target, Mode: 0o777}})
		} else {
			err = t.follow(childLocal, childName, append(above, info))
		}
	}
	return err
}

// keptLink returns the target of a link that is sent as a link, or "". An inner link points to its
// own folder or below, as lib.so does to lib.so.1, so it arrives with its target. One that leads
// nowhere here, or into CVMFS, is meant for what the grid's machines have.
func (t *tree) keptLink(local string, e fs.DirEntry) string {
	if e.Type() != fs.ModeSymlink || t.links == keepNoLinks {
		return ""
	}
	target, _ := os.Readlink(local)
	_, err := os.Stat(local)
	if t.links == keepAllLinks || filepath.IsLocal(target) || errors.Is(err, fs.ErrNotExist) || strings.HasPrefix(target, "/cvmfs/") {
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
	var newest int64
	err := eachOf(t.base, func(header *tar.Header, content io.Reader) error {
		if newest = max(newest, header.ModTime.Unix()); t.replaces(header.Name) {
			return nil
		}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		_, err := io.Copy(archive, content)
		return err
	})
	if err != nil {
		return err
	}
	var dates []time.Time
	for _, e := range t.entries {
		if e.header.Typeflag == tar.TypeReg {
			dates = append(dates, e.modified)
		}
	}
	slices.SortFunc(dates, time.Time.Compare)
	dates = slices.CompactFunc(dates, time.Time.Equal)
	for _, name := range slices.Sorted(maps.Keys(t.entries)) {
		e := t.entries[name]
		if rank, _ := slices.BinarySearchFunc(dates, e.modified, time.Time.Compare); e.header.Typeflag == tar.TypeReg {
			e.header.ModTime = time.Unix(newest+1+int64(rank), 0)
		}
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

// eachOf visits the entries of a tar file, if one is named.
func eachOf(file string, visit func(*tar.Header, io.Reader) error) error {
	if file == "" {
		return nil
	}
	f, err := os.Open(file)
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
		if err := visit(header, from); err != nil {
			return err
		}
	}
}

// resend names files so that each replaces the one of its path among those that a task was sent.
func resend(earlier []string, send []File) ([]File, error) {
	dir, err := filepath.Abs(".")
	if err != nil {
		return nil, err
	}
	var named []File
	for _, f := range send {
		clean := filepath.Clean(f.Path)
		switch {
		case f.Name != "":
		case slices.Contains(earlier, condor.RunnerPath):
			if f.Name, err = condor.Resent(earlier, dir, f.Path); err != nil {
				return nil, connect.NewError(connect.CodeInvalidArgument, err)
			}
		case slices.Contains(earlier, clean):
			named = append(named, File{Path: f.Path, Name: clean})
		}
		named = append(named, f)
	}
	return named, nil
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
	archFile      string // a file that was built for it
}

// gatherSoftware lists the files to send, over those in the tar file base if one is named.
func gatherSoftware(base string, send []File, imagePath string) (s software, err error) {
	if len(send) > 0 {
		t := &tree{maxBytes: MaxSendBytes, maxFiles: MaxSendFiles, links: keepInnerLinks, base: base}
		if err := t.addAll(send); err != nil {
			return s, err
		}
		s.bundle = []parcel.Source{t.asTar("bundle.tar")}
		s.arch, s.archFile = t.arch()
	}
	if imagePath != "" {
		t := &tree{maxBytes: MaxImageBytes, maxFiles: maxImageFiles, links: keepAllLinks}
		if err := t.addAll([]File{{Path: imagePath, Name: "."}}); err != nil {
			return s, err
		}
		s.image = []parcel.Source{t.asTar("image.tar")}
		if arch, file := t.arch(); arch != "" {
			s.arch, s.archFile = arch, file
		}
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
