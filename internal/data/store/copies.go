package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

// copyPath takes a parcel from another store, and answers with a receipt.
const copyPath = "/v1/copy"

// opener gives a parcel, once for each store that it is sent to.
type opener func() (io.ReadCloser, error)

func (s *server) opener(id packs.ID, wrap func(io.Reader) io.Reader) opener {
	return func() (io.ReadCloser, error) {
		object, err := s.disk.Open(id)
		if err != nil {
			return nil, err
		}
		return readCloser{wrap(object), object}, nil
	}
}

// A shipment is an object on its way to another store.
type shipment struct {
	id   packs.ID
	size int64
	mode packs.Mode
	open opener
	// overtaken says that the same object may have crossed the link by another way: as a repair, or for an upload.
	overtaken bool
}

// self is this store as placement sees it.
func (s *server) self() *api.Node {
	return &api.Node{Name: s.Name, Region: s.Region, Site: s.site(), Address: s.Directory().Node(s.Name).GetAddress(), Draining: s.draining()}
}

// site goes by the directory, since a store whose folder is full cannot start again when it is given another.
func (s *server) site() string { return s.Directory().Node(s.Name).GetSite() }

func (s *server) partners(key string) []*api.Node {
	return placement.Partners(s.Directory(), s.self(), key)
}

// seconds returns the stores that may take the second copy of an upload, best first.
func (s *server) seconds(key string) []*api.Node {
	seconds := placement.Seconds(s.Directory(), s.self(), key)
	return s.peers.Prefer(s.racer.Paces.Prefer(seconds, outlier.Slow, placement.StandsIn(s.self())), s.patience())
}

// secondCopy returns another store's receipt.
func (s *server) secondCopy(ctx context.Context, c shipment) (string, error) {
	failures, status := []string{"no store that may have the second copy took it"}, http.StatusServiceUnavailable
	peers := s.seconds(c.id.Key)
	for i, peer := range peers {
		receipt, err := s.send(ctx, c, peer, placement.Elsewhere(peers[i+1:], s.self()))
		if err == nil {
			return receipt, nil
		}
		if code := liveness.Status(err); code == http.StatusConflict || code == http.StatusGone {
			return "", err
		} else if code == http.StatusInsufficientStorage {
			status = code
		}
		failures = append(failures, peer.GetName()+": "+err.Error())
	}
	return "", refuse(status, "%s", strings.Join(failures, "; "))
}

// send returns the receipt of a peer or, if that one is late, of a faster one of the others.
func (s *server) send(ctx context.Context, c shipment, peer *api.Node, others []*api.Node) (string, error) {
	began := time.Now()
	ctx, done, err := s.awaitLink(ctx, c, peer)
	if err != nil {
		return "", err
	}
	defer done()
	c.overtaken = c.overtaken || time.Since(began) > storeclient.LateAfter(s.patience())
	var raced atomic.Bool
	receipt, err := s.racer.Race(ctx, storeclient.Transfer{
		From: s.Region, Size: c.size, Token: s.Token(auth.Store), Patience: s.patience(), LateAfter: storeclient.LateAfter(s.patience()),
		Send: func(ctx context.Context, to *api.Node, progress *storeclient.Progress) ([]byte, error) {
			raced.CompareAndSwap(false, to != peer)
			receipt, err := s.sendTo(ctx, c, to, progress)
			return []byte(receipt), err
		},
	}, peer, others)
	if raced.Load() {
		s.countLater(c.id)
	}
	return string(receipt), err
}

// awaitLink has a copy take its turn on a link that it crosses, unless a commit waits for it.
func (s *server) awaitLink(ctx context.Context, c shipment, peer *api.Node) (_ context.Context, done func(), err error) {
	switch region := cmp.Or(s.Region, peer.GetRegion()); {
	case peer.GetRegion() == s.Region:
		return ctx, func() {}, nil
	case c.mode == packs.Once:
		ctx, done = s.crossings.Hurry(ctx, region, c.size)
		return ctx, done, nil
	default:
		return s.crossings.Await(ctx, region, c.size, func() {})
	}
}

// countLater has an object's copies counted once those that are on their way have landed, since it may have too many.
func (s *server) countLater(id packs.ID) {
	s.backlog.add(entry{id: id, due: time.Now().Add(s.patience())})
}

func (s *server) sendTo(ctx context.Context, c shipment, peer *api.Node, progress *storeclient.Progress) (string, error) {
	if c.overtaken && peer.GetRegion() != s.Region {
		if receipt, err := s.putCopy(ctx, c, peer, nil); liveness.Status(err) == 0 { // after any refusal it is sent the bytes
			return receipt, err
		}
	}
	var body io.ReadCloser
	var err error
	progress.Aside(func() { body, err = c.open() })
	if err != nil {
		return "", err
	}
	receipt, err := s.putCopy(ctx, c, peer, progress.Reader(body, 0))
	switch liveness.Status(err) {
	case http.StatusInsufficientStorage:
		if c.mode != packs.Sparing { // or else it may well have room for uploads
			s.peers.Avoid(peer.GetAddress(), 4*s.patience())
		}
	case http.StatusUnprocessableEntity:
		err = s.verifyAfter(c.id, err)
	}
	if err == nil {
		s.sentBytes.Add(float64(c.size))
	}
	return receipt, err
}

// putCopy returns a peer's receipt for a parcel. With no body, the peer takes the parcel from its own disk.
func (s *server) putCopy(ctx context.Context, c shipment, peer *api.Node, body io.ReadCloser) (string, error) {
	id, mode, size, patience := c.id, c.mode, c.size, s.patience()
	if mode != packs.Once && placement.To(peer, s.Region) != placement.Near {
		patience = s.farPatience()
	}
	path := copyPath + storeclient.Query(id.Key, id.Hash) + "&boot=" + s.boot
	if mode != packs.Once {
		path += "&repair=1"
	}
	if owner := ownerOf(ctx); owner != "" {
		path += "&owner=" + url.QueryEscape(owner)
	}
	if mode == packs.Sparing {
		path += "&sparing=1"
	}
	if body == nil {
		path, size = path+"&own=1", 0
	}
	receipt, err := s.peers.Fetch(ctx, liveness.Request{Method: http.MethodPut, Address: peer.GetAddress(), Path: path,
		Token: s.Token(auth.Store), Body: body, Size: size}, patience)
	if err != nil {
		return "", err
	}
	// An address can pass to another store, even this one, before the directory says so.
	if claims, err := auth.Peek(string(receipt)); err != nil || claims.GetName() != peer.GetName() {
		return "", fmt.Errorf("the server at %s is not %s", peer.GetAddress(), peer.GetName())
	}
	s.relyOnReceipt(id, string(receipt))
	return string(receipt), nil
}

// acceptCopy treats this store's own copy, if it is asked to take that, just as if it had come again. So it is verified and synced before it is vouched for.
func (s *server) acceptCopy(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	if id, err := requested(r, true); err == nil && r.URL.Query().Has("own") {
		if err := s.disk.Check(id, beat.Watch); err != nil { // which drops a spoiled one, so that the bytes replace it
			return nil, err
		}
		r = r.Clone(r.Context())
		if r.Body, err = s.opener(id, unpaced)(); err != nil {
			return nil, err
		}
		defer r.Body.Close()
	}
	id, m, body, err := s.arriving(r, beat)
	if err != nil {
		return nil, err
	}
	defer s.recheck(r.Context(), id, s.surveys.Load())
	mode, holdings := packs.Once, s.holdings()
	if query := r.URL.Query(); query.Has("sparing") {
		mode = packs.Sparing
	} else if query.Has("repair") {
		mode = packs.Beside
	}
	if err := s.keep(r.Context(), id, m, body, mode); err != nil {
		return nil, err
	}
	s.relyOn(id, auth.Caller(r.Context()).GetName(), r.URL.Query().Get("boot"))
	// The disk may have spoiled an earlier copy, and a store may be about to leave on the strength of this one.
	if mode != packs.Once {
		if err := s.disk.Check(id, beat.Watch); err != nil {
			return nil, refuse(http.StatusServiceUnavailable, "cannot read the copy back: %v", err)
		}
	}
	return []byte(s.receipt(id, m, holdings)), nil
}

// suffice is placement.Suffice among the stores as this one knows them.
func (s *server) suffice(holders []*api.Node) bool {
	return placement.Suffice(holders, s.Directory().Servers(api.Role_ROLE_STORE, ""))
}
