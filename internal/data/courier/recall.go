package courier

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sort"
	"sync/atomic"
	"time"

	"github.com/zeebo/blake3"

	"example.org/tess/api"
	"example.org/tess/internal/data/destination"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/turn"
	"example.org/tess/internal/results"
)

// Any other error of Recall may pass.
var (
	// ErrNowhere says that no destination holds the object for the grid.
	ErrNowhere = errors.New("it is at no destination")
	// ErrMissing says that the destination no longer has the object as it was.
	ErrMissing = errors.New("has been changed or removed at the destination that had its only copy")
)

// recalled is where an object was found a moment ago.
type recalled struct {
	manifest  *parcel.Manifest
	storage   *opened
	folder    *destination.Folder
	subfolder string
	mark      parcel.File
	// A reader is told nothing of a failure in the middle of an answer, so it is told when it asks again.
	missing atomic.Pointer[error]
}

// Recall opens an object whose copies the stores have dropped, as the parcel that it was.
func (c *Courier) Recall(ctx context.Context, key string) (*parcel.Manifest, Object, error) {
	c.mu.Lock()
	at := c.recalled[key]
	c.mu.Unlock()
	if at == nil {
		var err error
		if at, err = c.find(ctx, key); err != nil {
			return nil, Object{}, err
		}
		c.remember(key, at)
	}
	if err := at.missing.Load(); err != nil {
		return nil, Object{}, *err
	}
	r := &reader{ctx: ctx, recalled: at}
	return at.manifest, Object{io.NewSectionReader(r, 0, at.manifest.Size), r}, nil
}

// remember spares the leader a question for each range. It is brief, since the object may be removed.
func (c *Courier) remember(key string, at *recalled) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recalled[key] = at
	time.AfterFunc(2*c.patience(), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.recalled, key)
	})
}

func (c *Courier) find(ctx context.Context, key string) (*recalled, error) {
	where, err := c.leader.Whereabouts(ctx, &api.WhereaboutsRequest{Object: key})
	if err == nil && where.GetDestination() == "" {
		return nil, ErrNowhere
	} else if err != nil {
		return nil, err
	}
	directory := c.node.Directory()
	cfg := directory.Destination(where.GetDestination())
	if cfg == nil {
		return nil, fmt.Errorf("its only copy is at the destination %s, which grid.yaml no longer has", where.GetDestination())
	} else if !cfg.ReachedBy(c.node.Name) {
		return nil, fmt.Errorf("its only copy is at %s, which this store may not use", cfg.GetName())
	}
	at, err := c.findAt(ctx, cfg, where)
	if formers := directory.Addresses(cfg.GetName(), c.node.Name)[1:]; len(formers) > 0 && (err != nil || !c.isWhole(ctx, at)) {
		for _, former := range formers { // one may have been retired, so it can only help, and the verdict is that of the present url
			if there, err := c.findAt(ctx, former, where); err == nil && c.isWhole(ctx, there) {
				return there, nil
			}
		}
	}
	return at, err
}

// isWhole goes by sizes. The bytes are verified as they are read.
func (c *Courier) isWhole(ctx context.Context, at *recalled) bool {
	return at.storage.look(ctx, c.patience(), func(ctx context.Context) error {
		for _, f := range at.manifest.Shown() {
			if size, err := at.folder.Size(ctx, path.Join(at.subfolder, f.Name)); err != nil || size != f.Size {
				return ErrMissing
			}
		}
		return nil
	}) == nil
}

func (c *Courier) findAt(ctx context.Context, cfg *api.Destination, where *api.WhereaboutsResponse) (*recalled, error) {
	d, err := c.destination(cfg)
	if err != nil {
		return nil, err
	}
	at := &recalled{storage: d, folder: d.In(where.GetFolder(), func() {}), subfolder: where.GetConsignment().GetSubfolder()}
	at.mark = destination.Small(results.MarkName, []byte(results.Mark(where.GetTask(), c.node.Authority().Certificate))).File
	err = d.look(ctx, c.patience(), func(ctx context.Context) error {
		head, err := at.read(ctx, listName(at.subfolder), 0, -1)
		if err != nil {
			return err
		}
		defer head.Close()
		if at.manifest, err = parcel.ReadManifest(head, parcel.HashFrom(where.GetConsignment().GetStored().GetManifestHash())); errors.Is(err, parcel.ErrCorrupt) {
			return at.lose(ctx, listName(at.subfolder))
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("its only copy is at %s:/%s: %w", cfg.GetName(), where.GetFolder(), err)
	}
	return at, nil
}

// read opens a file that must have some size, unless that is below 0.
func (at *recalled) read(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	r, rest, err := at.folder.Read(ctx, name, offset)
	if err == nil && size >= 0 && offset+rest != size {
		return nil, errors.Join(at.lose(ctx, name), r.Close())
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, destination.ErrTaken) {
		return nil, at.lose(ctx, name)
	}
	return r, err
}

// lose takes a file for lost only if the folder's mark is seen. A disk that is not mounted lacks both, and a login page stands for both.
func (at *recalled) lose(ctx context.Context, name string) error {
	if err := at.folder.Check(ctx, at.mark); err != nil {
		return fmt.Errorf("neither %s nor the folder's mark can be read: %s", name, err.Error())
	}
	if at.folder.IsSpread() {
		r, _, err := at.folder.Read(ctx, name, 0)
		if err != nil {
			return fmt.Errorf("%s has been removed, or the data server that has it is down: %s", name, err.Error())
		}
		_ = r.Close() // it was only read
	}
	err := fmt.Errorf("%s %w", name, ErrMissing)
	at.missing.Store(&err)
	return err
}

// A reader joins a parcel's head and files. It keeps a file open while it is read in order.
type reader struct {
	*recalled
	ctx context.Context

	mu        turn.Lock
	body      io.ReadCloser
	next, end int64          // of body, in the parcel
	hasher    *blake3.Hasher // if body began at the start of its file
}

func (r *reader) ReadAt(p []byte, offset int64) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if head := r.manifest.Head(); offset < int64(len(head)) {
		n = copy(p, head[offset:])
	}
	for n < len(p) {
		at := offset + int64(n)
		f := r.fileAt(at)
		name := path.Join(r.subfolder, f.Name)
		if r.body == nil || r.next != at || at == r.end {
			r.drop()
			if r.body, err = r.read(r.ctx, name, at-f.Offset, f.Size); err != nil {
				return n, err
			}
			if r.next, r.end, r.hasher = at, f.Offset+f.Size, nil; at == f.Offset {
				r.hasher = blake3.New()
			}
		}
		piece := p[n : n+int(min(int64(len(p)-n), r.end-at))]
		if _, err := io.ReadFull(r.body, piece); err != nil {
			r.drop()
			return n, fmt.Errorf("read %s from its destination: %s", name, err.Error())
		}
		if r.next = at + int64(len(piece)); r.hasher != nil {
			_, _ = r.hasher.Write(piece) // cannot fail
			// One bad reading may be the link's fault, and is left for the caller to find.
			if f.Name = name; r.next == r.end && parcel.Hash(r.hasher.Sum(nil)) != f.Hash && errors.Is(r.folder.Check(r.ctx, f), destination.ErrTaken) {
				return n, r.lose(r.ctx, name)
			}
		}
		n += len(piece)
	}
	return n, nil
}

func (r *reader) fileAt(offset int64) parcel.File {
	files := r.manifest.Files
	return files[sort.Search(len(files), func(i int) bool { return files[i].Offset+files[i].Size > offset })]
}

func (r *reader) drop() {
	if r.body != nil {
		_ = r.body.Close() // it was only read
		r.body = nil
	}
}

func (r *reader) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop()
	return nil
}
