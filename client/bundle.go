package client

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/syntax/condor"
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
	l := &attachments{imageName: "image"}
	if len(send) > 0 {
		l.bundle = &tree{limits: filetree.Limits{Bytes: MaxSendBytes, Files: MaxSendFiles}, links: keepInnerLinks}
		if err := l.bundle.addAll(send); err != nil {
			return nil, err
		}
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
		l.imageName = "image.sif"
		file.Name, file.ModifiedNs = []byte(l.imageName), 0 // a copy is the same image
		l.image.entries = map[string]entry{l.imageName: file}
	}
	return l, nil
}

// Check reports what Submit would find wrong with the local files, without sending them.
func (s Submission) Check() error {
	_, err := gather(s.Send, s.Image)
	return err
}

// gatherOver lays files over those that a task was sent, and says whether that task is private.
func (c *Client) gatherOver(ctx context.Context, task uint64, send []File, imagePath string, merging bool) (_ *attachments, private bool, err error) {
	if len(send) == 0 && imagePath == "" {
		return &attachments{}, false, nil
	}
	shown, err := c.Tasks.Show(ctx, &api.ShowRequest{Task: task})
	if err != nil {
		return nil, false, err
	}
	base, loose := (*storedTree)(nil), map[string]entry{}
	if len(send) > 0 && shown.GetBundle() != nil {
		if base, loose, err = c.readBundle(ctx, shown); err != nil {
			return nil, false, err
		}
	}
	names := slices.Collect(maps.Keys(loose))
	if base != nil {
		for _, e := range base.index.GetEntries() {
			names = append(names, e.Path())
		}
	}
	if merging { // it does not run through the script of a submit file
		names = slices.DeleteFunc(names, func(name string) bool { return name == condor.RunnerPath })
	}
	if send, err = resend(names, send); err != nil {
		return nil, false, err
	}
	l, err := gather(send, imagePath)
	if err != nil {
		return nil, false, err
	}
	l.base = base
	maps.DeleteFunc(loose, func(name string, _ entry) bool { return l.bundle.covers(name) })
	for name, e := range loose {
		l.bundle.entries[name], l.bundle.bytes = e, l.bundle.bytes+e.size
	}
	return l, shown.GetSpec().GetPrivate(), nil
}

// readBundle fetches the list of a task's sent files: an index, or else a tar file, whose entries it returns.
func (c *Client) readBundle(ctx context.Context, task *api.ShowResponse) (*storedTree, map[string]entry, error) {
	bundle := task.GetBundle()
	name := bundle.GetManifest().GetMembers()[0].GetName() // the grid takes no bundle without its one member
	contents, err := c.storesAt(task.GetStores()).Contents(ctx, task.GetBundleCapability(), bundle.GetStored(), name)
	if errors.Is(err, storeclient.ErrGone) { // as after a restore of a removed task; only sending its files again can help
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, storeError(err)
	}
	if strings.HasSuffix(name, filetree.Suffix) {
		index, err := filetree.Decode(contents[name], len(bundle.GetPacks()), softwareLimits())
		return &storedTree{index, bundle.GetPacks()}, nil, err
	}
	entries, err := fromTar(contents[name])
	if err != nil {
		return nil, nil, fmt.Errorf("read the files that were sent before: %w", err)
	}
	return nil, entries, nil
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
				return nil, invalid(err)
			}
		case slices.Contains(earlier, clean):
			named = append(named, File{Path: f.Path, Name: clean})
		}
		named = append(named, f)
	}
	return named, nil
}

func asTar(sources []filetree.Source) ([]byte, error) {
	var out bytes.Buffer
	archive := tar.NewWriter(&out)
	for _, s := range sources {
		header := &tar.Header{Name: s.Path(), Mode: 0o755, Typeflag: tar.TypeDir, Format: tar.FormatPAX}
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
		default:
			contents, err := io.ReadAll(archive)
			if err != nil {
				return nil, err
			}
			if header.ModTime.Unix() == 0 {
				header.ModTime = undated()
			}
			entries[name] = dataEntry(name, header.Mode&0o100 != 0, contents, header.ModTime)
		}
	}
}
