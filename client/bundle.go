package client

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"path/filepath"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

// Limits on what one task sends. Every machine that runs one of its jobs fetches all of it.
const (
	MaxSendBytes  = api.MaxSendBytes
	MaxSendFiles  = api.MaxSendFiles
	MaxImageBytes = api.MaxSoftwareBytes
)

// attachments is the local files that a task brings. What it does not have is nil.
type attachments struct {
	bundle, image *tree
	base          *storedTree // whose files the bundle has too, unless it covers them
	imageName     string
	arch          string
	archFile      string // a file that was built for it
}

type storedTree struct {
	index *filetree.Index
	packs []string
}

// gather lists the files to send.
func gather(send []File, imagePath string) (*attachments, error) {
	return gatherOver(tree{}, send, imagePath)
}

// gatherOver is gather for files that are laid over a task's, of which an empty tree tells.
func gatherOver(empty tree, send []File, imagePath string) (*attachments, error) {
	l := &attachments{imageName: "image"}
	if len(send) > 0 {
		l.bundle, empty.limits, empty.links = &empty, sendLimits(), keepInnerLinks
		if err := l.bundle.addAll(send); err != nil {
			return nil, err
		}
		if err := l.bundle.record(send); err != nil {
			return nil, err
		}
		l.bundle.listLinks()
		l.arch, l.archFile = l.bundle.arch()
	}
	if imagePath == "" {
		return l, nil
	}
	l.image = &tree{limits: softwareLimits(), links: keepAllLinks}
	if err := l.image.addAll([]File{{Path: imagePath, Name: "."}}); err != nil {
		return nil, err
	}
	if arch, file := l.image.arch(); arch != "" {
		l.arch, l.archFile = arch, file
	}
	if file, isFile := l.image.entries["."]; isFile {
		if err := checkNoOverlay(file); err != nil {
			return nil, err
		}
		l.imageName = "image.sif"
		file.Name, file.ModifiedNs = []byte(l.imageName), 0 // a copy is the same image
		l.image.entries = map[string]entry{l.imageName: file}
	}
	return l, nil
}

func sendLimits() filetree.Limits { return filetree.Limits{Bytes: MaxSendBytes, Files: MaxSendFiles} }

// Check reports what Submit would find wrong with the local files, without sending them.
func (s Submission) Check() error {
	_, err := gather(s.Send, s.Image)
	return err
}

// The PAX records of an entry's Origin and SameAs.
const originKey, sameAsKey = "TESS.origin", "TESS.sameas"

func asTar(sources []filetree.Source) ([]byte, error) {
	var out bytes.Buffer
	archive := tar.NewWriter(&out)
	for _, s := range sources {
		header := &tar.Header{Name: s.Path(), Mode: 0o755, Typeflag: tar.TypeDir, Format: tar.FormatPAX}
		header.PAXRecords = map[string]string{originKey: string(s.GetOrigin()), sameAsKey: string(s.GetSameAs())}
		maps.DeleteFunc(header.PAXRecords, func(_, value string) bool { return value == "" })
		var data []byte
		switch {
		case s.GetKind() == filetree.Entry_KIND_LINK:
			header.Typeflag, header.Linkname = tar.TypeSymlink, string(s.GetTarget())
		case s.IsFile():
			if err := s.Read(func(r filetree.Contents) (err error) { data, err = io.ReadAll(r); return err }); err != nil {
				return nil, err
			}
			header.Typeflag, header.Size, header.ModTime = tar.TypeReg, int64(len(data)), time.Unix(0, s.GetModifiedNs())
			if s.GetKind() == filetree.Entry_KIND_FILE {
				header.Mode = 0o644
			}
		}
		if err := archive.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := archive.Write(data); err != nil {
			return nil, err
		}
	}
	err := archive.Close()
	return out.Bytes(), err
}

func fromTar(data []byte) (map[string]entry, error) {
	entries := map[string]entry{}
	for archive := tar.NewReader(bytes.NewReader(data)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			delete(entries, ".")
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		if header.Typeflag == tar.TypeXGlobalHeader {
			continue
		}
		name := path.Clean(header.Name)
		if !filepath.IsLocal(name) {
			return nil, fmt.Errorf("%q lies outside the job's directory", name)
		}
		switch header.Typeflag {
		case tar.TypeDir:
			entries[name] = newEntry(name, filetree.Entry_KIND_FOLDER, "")
		case tar.TypeSymlink:
			entries[name] = newEntry(name, filetree.Entry_KIND_LINK, "")
			entries[name].Target = []byte(header.Linkname)
		case tar.TypeLink:
			first := entries[path.Clean(header.Linkname)]
			if first.Entry == nil || !first.IsFile() {
				return nil, fmt.Errorf("%s is a hard link to %s, which is no file before it", name, header.Linkname)
			}
			entries[name] = dataEntry(name, first.GetKind() == filetree.Entry_KIND_EXECUTABLE, first.Data, time.Unix(0, first.GetModifiedNs()))
		case tar.TypeReg:
			contents, err := io.ReadAll(archive)
			if err != nil {
				return nil, err
			}
			if header.ModTime.Unix() == 0 {
				header.ModTime = undated()
			}
			entries[name] = dataEntry(name, header.Mode&0o100 != 0, contents, header.ModTime)
		default:
			return nil, fmt.Errorf("%s is not a file, folder or link", name)
		}
		for key, field := range map[string]*[]byte{originKey: &entries[name].Origin, sameAsKey: &entries[name].SameAs} {
			if value := header.PAXRecords[key]; value != "" {
				*field = []byte(value)
			}
		}
	}
}
