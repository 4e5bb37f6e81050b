// Package courier is the part of a store that copies objects to destinations, on the leader's orders, and reads them back from there.
// It keeps only what it has seen of destinations' disks, and any order may be repeated.
package courier

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/crossing"
	"example.org/tess/internal/data/destination"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/results"
)

// objectsAtOnce is for one order. Only small objects share one, and their time goes in round trips and syncs.
const objectsAtOnce = 8

// An Object is a parcel that has been opened. Its bytes are not verified.
type Object struct {
	*io.SectionReader
	io.Closer
}

// Shelf is a store's own objects.
type Shelf interface {
	// Open calls Courier.Recall for an object that has a tombstone.
	Open(ctx context.Context, id storeclient.ID) (Object, error)
	// Suspect has the store verify its copy.
	Suspect(id storeclient.ID)
}

// A Courier is safe for concurrent use.
type Courier struct {
	node      *node.Node
	shelf     Shelf
	peers     *liveness.Client
	crossings *crossing.Turns
	leader    api.OutputsClient
	delivered prometheus.Counter

	remembering sync.Mutex // mounts

	mu       sync.Mutex
	opened   map[[2]string]*opened // by name and url
	recalled map[string]*recalled
}

type opened struct {
	*destination.Destination
	cfg *api.Destination
	places
}

// look does the first thing that an order or a reader does at a destination. A disk that hangs keeps a thread for each call,
// whatever becomes of its context, so only so many are let in at a folder, and nobody waits long for one.
func (d *opened) look(ctx context.Context, folder string, patience time.Duration, do func(context.Context) error) error {
	limit := liveness.StuckAfter * patience
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("%s has not answered for %s", d.cfg.GetName(), limit))
	defer cancel()
	done := make(chan error, 1)
	if d.looks.Take(ctx, folder) == nil {
		go func() {
			defer d.looks.Give(folder)
			done <- do(ctx)
		}()
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// New returns the courier of a store, which reaches the others through peers.
func New(n *node.Node, shelf Shelf, peers *liveness.Client, crossings *crossing.Turns) *Courier {
	return &Courier{
		node: n, shelf: shelf, peers: peers, crossings: crossings, leader: api.NewOutputsClient(n.Control, dial.MatchmakerURL),
		opened: map[[2]string]*opened{}, recalled: map[string]*recalled{},
		delivered: promauto.With(n.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "tess_store_delivered_bytes_total", Help: "Bytes of outputs copied to destinations, or found there.",
		}),
	}
}

func (c *Courier) patience() time.Duration { return liveness.Patience(c.node.Directory().Lease()) }

func (c *Courier) destination(cfg *api.Destination) (*opened, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := [2]string{cfg.GetName(), cfg.GetUrl()}
	if known := c.opened[key]; known == nil || !proto.Equal(known.cfg, cfg) {
		d, err := destination.Open(cfg, c.node.Dialer.DialContext)
		if err != nil {
			return nil, err
		}
		c.opened[key] = &opened{d, cfg, newPlaces(cfg.Turns())}
	}
	return c.opened[key], nil
}

// Deliver answers a request to api.DeliverPath.
func (c *Courier) Deliver(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	body, t := bufio.NewReader(beat.Watch(r.Body)), &trip{Courier: c, order: &api.DeliveryOrder{}, moved: beat.Moved}
	if err := protodelim.UnmarshalFrom(body, t.order); err != nil {
		return nil, err
	}
	if t.order.GetSurvey().GetStep() == api.Survey_STEP_MOUNTS {
		return proto.Marshal(&api.DeliveryResult{Mounts: c.hearMounts(r.Context(), t.order)})
	} else if t.order.GetSurvey() != nil {
		view, err := c.survey(r.Context(), t.order)
		return proto.Marshal(&api.DeliveryResult{Top: view, Hitch: hitch(err)})
	}
	t.mounts.Store(new([]string))
	consigned, err := t.run(r.Context(), body)
	if t.markSeen { // a disk may have been unmounted meanwhile, and a maintenance page differs from every file
		err = cmp.Or(t.checkMark(r.Context()), err)
	}
	return proto.Marshal(&api.DeliveryResult{Consigned: consigned, Hitch: hitch(err), Removed: t.removed, Mounts: *t.mounts.Load()})
}

func hitch(err error) *api.Hitch {
	if err == nil {
		return nil
	}
	lasting := []error{destination.ErrTaken, destination.ErrName, errForeign, errNested, errLost, ErrMissing}
	return &api.Hitch{
		Reason: strings.ToValidUTF8(err.Error(), "?"), Unmarked: errors.Is(err, errUnmarked), Empty: errors.Is(err, errEmpty), Spread: errors.Is(err, errSpread),
		Lasting: slices.ContainsFunc(lasting, func(kind error) bool { return errors.Is(err, kind) }), Unclaimed: errors.Is(err, errUnclaimed),
	}
}

var errForeign = errors.New("is not from this task: move it, or choose another folder")

// A trip is the carrying out of one order.
type trip struct {
	*Courier
	order    *api.DeliveryOrder
	storage  *opened
	folder   *destination.Folder // nil if objects are only described
	moved    func()
	markSeen bool
	removed  *uint32                  // as in api.DeliveryResult
	mounts   atomic.Pointer[[]string] // likewise; a look that has been given up may yet set it
}

func (t *trip) run(ctx context.Context, rest io.Reader) ([]*api.Consigned, error) {
	if t.order.GetManifestOf() == 0 {
		_, _ = io.Copy(io.Discard, rest) // only then is ctx ended if the leader goes
	}
	if cfg := t.order.GetDestination(); cfg != nil {
		d, err := t.destination(cfg)
		if err != nil {
			return nil, err
		}
		t.storage, t.folder = d, d.In(t.order.GetFolder(), t.moved)
		if err := d.look(ctx, t.order.GetFolder(), t.patience(), t.checkMark); err != nil {
			return nil, err
		}
		if err := d.admit(ctx, t.order.GetFolder(), t.patience()); err != nil {
			return nil, err
		}
		defer d.trips.Give(t.order.GetFolder())
		if t.markSeen, t.folder = true, t.folder.Made(); t.order.GetManifestOf() != 0 {
			return nil, t.try(results.ManifestName, func() error { return t.putManifest(ctx, rest) })
		}
	}
	orders := t.order.GetConsignments()
	consigned, names := make([]*api.Consigned, len(orders)), make([][]string, len(orders))
	var group errgroup.Group
	group.SetLimit(objectsAtOnce)
	for i, c := range orders {
		group.Go(func() error {
			consigned[i] = &api.Consigned{}
			if err := t.try(c.GetSubfolder(), func() (err error) {
				names[i], err = t.carry(ctx, c, consigned[i])
				return err
			}); err != nil {
				consigned[i] = &api.Consigned{Hitch: hitch(err)}
			}
			return nil
		})
	}
	if _ = group.Wait(); t.folder == nil { // none fails
		return consigned, nil
	}
	return consigned, t.folder.Flush(slices.Concat(names...)...)
}

// listName is where the head of a parcel is kept, if the destination may come to have its only copy.
func listName(subfolder string) string { return ".tess-lists/" + subfolder }

// carry copies and describes one object, and returns the names that it has at the destination.
func (t *trip) carry(ctx context.Context, c *api.Consignment, out *api.Consigned) (names []string, err error) {
	id := storeclient.ID{Key: c.GetStored().GetObject(), Hash: parcel.HashFrom(c.GetStored().GetManifestHash())}
	from := func(offset, length int64) (io.ReadCloser, error) {
		r := &resuming{offset: offset, length: length, patience: t.patience(), moved: t.moved, open: func(offset, length int64, patience time.Duration) (io.ReadCloser, error) {
			return t.fetch(ctx, id, c, offset, length, patience)
		}}
		if err := r.reopen(); err != nil {
			return nil, err
		}
		return r, nil
	}
	head := func() (*parcel.Manifest, error) { return fetchHead(from, id.Hash) }
	region := t.node.Region // whose link it crosses
	if object, openErr := t.open(ctx, id, c); openErr == nil {
		defer object.Close()
		defer func() {
			if errors.Is(err, parcel.ErrCorrupt) {
				t.shelf.Suspect(id)
			}
		}()
		from = func(offset, length int64) (io.ReadCloser, error) {
			return io.NopCloser(io.NewSectionReader(object, offset, length)), nil
		}
		// It reads nothing past the head, where each small file may cost a request to a destination.
		head = func() (*parcel.Manifest, error) {
			return parcel.ReadManifest(io.NewSectionReader(object, 0, object.Size()), id.Hash)
		}
	} else if len(c.GetHolders()) == 0 || errors.Is(openErr, ErrMissing) {
		return nil, openErr
	} else {
		region = cmp.Or(region, t.node.Directory().Node(c.GetHolders()[0]).GetRegion())
	}
	if t.folder != nil {
		var done func()
		if ctx, done, err = t.crossings.AwaitAs(ctx, t.order.GetDestination().GetName(), region, c.GetStored().GetSize(), t.moved); err != nil {
			return nil, err
		}
		defer done()
	}
	m, err := head()
	if err != nil {
		return nil, err
	}
	t.moved()
	out.Files = nil
	var files []destination.File
	for _, f := range m.Shown() {
		out.Files = append(out.Files, &api.Member{Name: f.Name, Size: f.Size, Hash: f.Hash[:], Executable: f.Executable})
		file := destination.File{File: f, Open: func() (io.ReadCloser, error) {
			if f.Size == 0 {
				return http.NoBody, nil
			}
			return from(f.Offset, f.Size)
		}}
		if cut, err := isCut(file); err != nil {
			return nil, err
		} else if cut {
			out.Cut = append(out.Cut, f.Name)
		}
		file.Name = path.Join(c.GetSubfolder(), f.Name)
		files, names = append(files, file), append(names, file.Name)
	}
	if t.folder == nil {
		return nil, nil
	}
	sole := t.order.GetSoleCopy()
	err = t.folder.PutAll(ctx, c.GetSubfolder(), files, sole, max(objectsAtOnce/len(t.order.GetConsignments()), 1))
	if list := destination.Small(listName(c.GetSubfolder()), m.Head()); err == nil && sole {
		names, err = append(names, list.Name), t.folder.Put(ctx, list, true)
	}
	if err != nil {
		return nil, err
	}
	t.delivered.Add(float64(m.FileBytes()))
	return names, nil
}

// open turns to the destination for an object that no store is known to have, even without a tombstone. A restore forgets the drops
// that followed its backup, and reading the object back has that one logged again. Its absence there says nothing, since its holders may be down.
func (t *trip) open(ctx context.Context, id storeclient.ID, c *api.Consignment) (Object, error) {
	object, err := t.shelf.Open(ctx, id)
	if err == nil || len(c.GetHolders()) > 0 || !t.order.GetSoleCopy() {
		return object, err
	}
	if _, object, err = t.Recall(ctx, id.Key); err != nil {
		return object, errors.New(err.Error())
	}
	return object, nil
}

// fetchHead asks for little at first, since all that is asked of another store crosses the link.
func fetchHead(from func(offset, length int64) (io.ReadCloser, error), hash parcel.Hash) (m *parcel.Manifest, err error) {
	for length := int64(1 << 10); ; length *= 8 {
		head, err := from(0, length)
		if err != nil {
			return nil, err
		}
		text, err := io.ReadAll(head)
		if err := errors.Join(err, head.Close()); err != nil {
			return nil, err
		}
		if m, err = parcel.ReadManifest(bytes.NewReader(text), hash); !errors.Is(err, io.ErrUnexpectedEOF) || int64(len(text)) < length {
			return m, err
		}
	}
}

func isCut(f destination.File) (bool, error) {
	if !results.MayBeCut(f.Name, f.Size) {
		return false, nil
	}
	r, err := f.Open()
	if err != nil {
		return false, err
	}
	defer r.Close()
	var cut results.CutFinder
	err = f.Copy(&cut, r)
	return cut.Found, err
}

// fetch reads an object from another store, for a destination that none of its holders can reach.
func (c *Courier) fetch(ctx context.Context, id storeclient.ID, granted *api.Consignment, offset, length int64, patience time.Duration) (_ io.ReadCloser, failure error) {
	for _, name := range granted.GetHolders() {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet,
			"https://"+c.node.Directory().Node(name).GetAddress()+storeclient.ObjectPath+storeclient.Query(id.Key, id.Hash), nil)
		if err != nil {
			return nil, err
		}
		auth.SetBearer(req, granted.GetCapability())
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
		resp, err := c.peers.Do(req, patience)
		if err == nil && resp.StatusCode == http.StatusPartialContent {
			return resp.Body, nil
		} else if err == nil {
			err = errors.Join(errors.New(resp.Status), resp.Body.Close())
		}
		failure = fmt.Errorf("fetch it from %s: %w", name, err)
	}
	return nil, failure
}
