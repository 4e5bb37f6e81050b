package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/data/parcel"
)

const (
	filesPerRequest = 20_000
	// MaxUploadBytes bounds one uploaded dataset.
	MaxUploadBytes = 100 << 30
)

// Expecting returns a client that shares c's connections, and refuses to add a dataset that would not have just so many files.
// No listing can show a data server that was never seen, so take the number from the experiment's own catalogue.
func (c *Client) Expecting(files uint64) *Client {
	expecting := *c
	expecting.expectFiles = files
	return &expecting
}

// WithMeta returns a client that shares c's connections, and keeps this metadata with each dataset that it adds.
func (c *Client) WithMeta(meta map[string]string) *Client {
	with := *c
	with.meta = meta
	return &with
}

// add sends a request that may make a dataset.
func (c *Client) add(ctx context.Context, req *api.AddDatasetRequest) (*api.Dataset, error) {
	req.ExpectFiles, req.Group = c.expectFiles, c.group
	req.Meta = c.meta
	return c.Datasets.AddDataset(ctx, req)
}

// AddDataset registers files and folders of the archive where they lie. The origins list them.
// An empty folder among them is refused, since it may be a disk that is not mounted.
func (c *Client) AddDataset(ctx context.Context, name string, paths ...string) (*api.Dataset, error) {
	return c.AddPaths(ctx, name, paths, false)
}

// AddPaths is AddDataset, and with skipEmpty takes the empty folders below the paths for unused ones.
func (c *Client) AddPaths(ctx context.Context, name string, paths []string, skipEmpty bool) (*api.Dataset, error) {
	if len(paths) <= filesPerRequest {
		return c.add(ctx, &api.AddDatasetRequest{Name: name, Paths: paths, Key: NewKey(), SkipEmptyFolders: skipEmpty})
	}
	var files, aliases []*api.File
	for part := range slices.Chunk(paths, filesPerRequest) {
		listed, err := c.Datasets.ListArchive(ctx, &api.ListArchiveRequest{Paths: part, SkipEmptyFolders: skipEmpty})
		if err != nil {
			return nil, err
		}
		files, aliases = append(files, listed.GetFiles()...), append(aliases, listed.GetAliases()...)
	}
	return c.addFiles(ctx, name, files, aliases)
}

// AddFiles registers any number of files whose path and size, and perhaps adler32 and origins, are
// known. An origin checks a file when it first reads it. A file that several of the paths lead to is taken once
// if an origin that is up can tell. Otherwise [Client.Get] refuses the results.
func (c *Client) AddFiles(ctx context.Context, name string, files []*api.File) (*api.Dataset, error) {
	return c.addFiles(ctx, name, files, nil)
}

func (c *Client) addFiles(ctx context.Context, name string, files, aliases []*api.File) (*api.Dataset, error) {
	files = slices.Clone(files)
	slices.SortFunc(files, func(a, b *api.File) int { return strings.Compare(a.GetPath(), b.GetPath()) })
	files = slices.CompactFunc(files, func(a, b *api.File) bool { return a.GetPath() == b.GetPath() && proto.Equal(a, b) }) // a file and its folder may both be named
	files, found, err := c.splitAliases(ctx, files)
	if err != nil {
		return nil, err
	}
	key := NewKey()
	for part := range slices.Chunk(append(aliases, found...), filesPerRequest) {
		if _, err := c.add(ctx, &api.AddDatasetRequest{Name: name, Key: key, Aliases: part, More: true}); err != nil {
			return nil, err
		}
	}
	for offset := 0; ; offset += filesPerRequest {
		end := min(offset+filesPerRequest, len(files))
		dataset, err := c.add(ctx, &api.AddDatasetRequest{
			Name: name, Key: key, Files: files[offset:end], Offset: uint64(offset), More: end < len(files),
		})
		if err != nil || end == len(files) {
			return dataset, err
		}
	}
}

// AddOutputs makes a dataset of those outputs of a complete task that match glob.
func (c *Client) AddOutputs(ctx context.Context, name string, task uint64, glob string) (*api.Dataset, error) {
	return c.add(ctx, &api.AddDatasetRequest{Name: name, FromTask: task, Glob: glob, Key: NewKey()})
}

// UploadDataset copies local files and folders to the grid's stores and makes a dataset of them.
// A file that several links lead to counts once. [Client.WithNotes] tells of its other names, which a listed job can still ask for.
func (c *Client) UploadDataset(ctx context.Context, name string, files []File, private bool) (*api.Dataset, error) {
	t := &tree{limits: filetree.Limits{Bytes: MaxUploadBytes, Files: parcel.MaxFiles}, links: keepNoLinks}
	if err := t.addAll(files); err != nil {
		return nil, err
	}
	entries := t.sorted()
	kept, leftOut, err := distinctFiles(entries)
	if err != nil {
		return nil, err
	}
	counts := map[string]bool{}
	for _, e := range kept {
		counts[e.Path()] = true
	}
	var sources []parcel.Source
	req := &api.AddDatasetRequest{Name: name, Private: private, Key: NewKey()}
	for _, e := range entries {
		if !e.IsFile() {
			continue
		}
		sources = append(sources, parcel.Source{Name: e.Path(), Open: e.open})
		if !counts[e.Path()] {
			req.Aliases = append(req.Aliases, &api.File{Path: e.Path()})
		}
	}
	if len(sources) == 0 {
		return nil, errors.New("there are no files to upload, and a dataset cannot be empty")
	}
	if req.Upload, err = c.upload(ctx, sources, nil); err != nil {
		return nil, fmt.Errorf("upload %s: %w", name, err)
	}
	defer c.unreserve(ctx, req.GetUpload())
	dataset, err := c.add(ctx, req)
	if err == nil {
		c.note(leftOut...)
	}
	return dataset, err
}

// Files lists a dataset's files in name order.
func (c *Client) Files(ctx context.Context, dataset string) iter.Seq2[*api.File, error] {
	return func(yield func(*api.File, error) bool) {
		for name, from := dataset, uint64(0); ; {
			page, err := c.Datasets.ShowDataset(ctx, &api.ShowDatasetRequest{Name: name, From: from, Limit: 10_000})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, file := range page.GetFiles() {
				if !yield(file, nil) {
					return
				}
			}
			from += uint64(len(page.GetFiles()))
			if from >= page.GetDataset().GetFiles() || len(page.GetFiles()) == 0 {
				return
			}
			name = Versioned(page.GetDataset()) // a new version must not take over midway
		}
	}
}

// Versioned names a dataset as NAME@VERSION.
func Versioned(d *api.Dataset) string { return fmt.Sprintf("%s@%d", d.GetName(), d.GetVersion()) }
