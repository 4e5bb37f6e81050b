package courier

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sort"
	"sync"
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

// recalled is an object that was found a moment ago.
type recalled struct {
	manifest  *parcel.Manifest
	subfolder string
	patience  time.Duration
	places    []*place     // at the destination's present url, and then at its former ones
	last      atomic.Int32 // the place that gave a file last, which is tried first
	// A reader is told nothing of a failure in the middle of an answer, so it is told when it asks again.
	missing atomic.Pointer[error]
}

// A place is a task's folder at one url.
type place struct {
	storage  *opened
	path     string // of folder
	folder   *destination.Folder
	mark     parcel.File
	answered atomic.Bool // so its files are read without a look first
	lost     sync.Map    // by a file's name, why it is not whole there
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
	at := &recalled{subfolder: where.GetConsignment().GetSubfolder(), patience: c.patience()}
	mark := destination.Small(results.MarkName, []byte(results.Mark(where.GetTask(), c.node.Authority().Certificate))).File
	for i, address := range directory.Addresses(cfg.GetName(), c.node.Name) {
		if d, err := c.destination(address); err == nil {
			at.places = append(at.places, &place{storage: d, path: where.GetFolder(), folder: d.In(where.GetFolder(), func() {}), mark: mark})
		} else if i == 0 {
			return nil, err
		}
	}
	hash := parcel.HashFrom(where.GetConsignment().GetStored().GetManifestHash())
	if err := at.anywhere(func(p *place) (err error) {
		at.manifest, err = p.readList(ctx, at.patience, listName(at.subfolder), hash)
		return err
	}); err != nil {
		return nil, fmt.Errorf("its only copy is at %s:/%s: %w", cfg.GetName(), where.GetFolder(), err)
	}
	return at, nil
}

// anywhere tries the places until one succeeds. A former one may have been retired, so it can only help, and the verdict is that of the present one.
func (at *recalled) anywhere(try func(*place) error) (verdict error) {
	first := int(at.last.Load())
	for step := range at.places {
		i := (first + step) % len(at.places)
		if err := try(at.places[i]); err == nil {
			at.last.Store(int32(i))
			return nil
		} else if i == 0 {
			verdict = err
		}
	}
	if errors.Is(verdict, ErrMissing) {
		at.missing.Store(&verdict)
	}
	return verdict
}

func (p *place) readList(ctx context.Context, patience time.Duration, name string, hash parcel.Hash) (*parcel.Manifest, error) {
	var manifest *parcel.Manifest
	if err := p.storage.look(ctx, p.path, patience, func(ctx context.Context) error {
		head, err := p.read(ctx, name, 0, -1)
		if err != nil {
			return err
		}
		defer head.Close()
		if manifest, err = parcel.ReadManifest(head, hash); errors.Is(err, parcel.ErrCorrupt) {
			return p.lose(ctx, name)
		}
		return err
	}); err != nil {
		return nil, err
	}
	p.answered.Store(true)
	return manifest, nil
}

// open finds one file, at whichever place has it.
func (at *recalled) open(ctx context.Context, name string, offset, size int64) (from *place, body io.ReadCloser, _ error) {
	err := at.anywhere(func(p *place) (err error) {
		if !p.answered.Load() {
			if err := p.storage.look(ctx, p.path, at.patience, func(ctx context.Context) error { return p.folder.Check(ctx, p.mark) }); err != nil {
				return fmt.Errorf("the folder's mark cannot be read: %s", err.Error())
			}
			p.answered.Store(true)
		}
		from = p
		body, err = p.read(ctx, name, offset, size)
		return err
	})
	return from, body, err
}

// read opens a file that must have some size, unless that is below 0.
func (p *place) read(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	if why, lost := p.lost.Load(name); lost {
		return nil, why.(error)
	}
	r, rest, err := p.folder.Read(ctx, name, offset)
	if err == nil && size >= 0 && offset+rest != size {
		return nil, errors.Join(p.lose(ctx, name), r.Close())
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, destination.ErrTaken) {
		return nil, p.lose(ctx, name)
	}
	return r, err
}

// lose takes a file for lost only if the folder's mark is seen. A disk that is not mounted lacks both, and a login page stands for both.
func (p *place) lose(ctx context.Context, name string) error {
	if err := p.folder.Check(ctx, p.mark); err != nil {
		return fmt.Errorf("neither %s nor the folder's mark can be read: %s", name, err.Error())
	}
	if p.folder.IsSpread() {
		r, _, err := p.folder.Read(ctx, name, 0)
		if err != nil {
			return fmt.Errorf("%s has been removed, or the data server that has it is down: %s", name, err.Error())
		}
		_ = r.Close() // it was only read
	}
	return fmt.Errorf("%s %w", name, ErrMissing)
}

// A reader joins a parcel's head and files. It keeps a file open while it is read in order.
type reader struct {
	*recalled
	ctx context.Context

	mu        turn.Lock
	body      io.ReadCloser
	from      *place         // of body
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
			if r.from, r.body, err = r.open(r.ctx, name, at-f.Offset, f.Size); err != nil {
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
			if f.Name = name; r.next == r.end && parcel.Hash(r.hasher.Sum(nil)) != f.Hash && errors.Is(r.from.folder.Check(r.ctx, f), destination.ErrTaken) {
				return n, r.spoilt(name, f.Size)
			}
		}
		n += len(piece)
	}
	return n, nil
}

// spoilt notes a file that has been read with other bytes. It is lost only if no other place has it.
func (r *reader) spoilt(name string, size int64) error {
	r.drop()
	why := r.from.lose(r.ctx, name)
	if !errors.Is(why, ErrMissing) {
		return why
	}
	r.from.lost.Store(name, why)
	_, other, err := r.open(r.ctx, name, 0, size)
	if err != nil {
		return err
	}
	return errors.Join(fmt.Errorf("%s differs at one url of its destination, and will be read from another", name), other.Close())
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
