package store

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

// copyPath takes a parcel from another store, and answers with a receipt.
const copyPath = "/v1/copy"

// opener gives a parcel and its size, once for each store that it is sent to.
type opener func() (io.ReadCloser, int64, error)

func (s *server) opener(id packs.ID, wrap func(io.Reader) io.Reader) opener {
	return func() (io.ReadCloser, int64, error) {
		object, err := s.disk.Open(id)
		if err != nil {
			return nil, 0, err
		}
		return readCloser{wrap(object), object}, object.Size(), nil
	}
}

// self is this store as placement sees it.
func (s *server) self() *api.Node {
	return &api.Node{Name: s.Name, Region: s.Region, Site: s.Site, Draining: s.draining()}
}

func (s *server) partners(key string) []*api.Node {
	return placement.Partners(s.Directory(), s.self(), key)
}

// secondCopy returns another store's receipt.
func (s *server) secondCopy(ctx context.Context, id packs.ID, open opener) (string, error) {
	failures, status := []string{"no other store took a copy"}, http.StatusServiceUnavailable
	for _, peer := range s.peers.Prefer(s.partners(id.Key), s.patience()) {
		receipt, err := s.send(ctx, peer, id, packs.Once, open)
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

func (s *server) send(ctx context.Context, peer *api.Node, id packs.ID, mode packs.Mode, open opener) (string, error) {
	body, size, err := open()
	if err != nil {
		return "", err
	}
	path := copyPath + storeclient.Query(id.Key, id.Hash)
	if mode != packs.Once {
		path += "&repair=1"
	}
	if mode == packs.Sparing {
		path += "&sparing=1"
	}
	receipt, err := s.peers.Fetch(ctx, liveness.Request{Method: http.MethodPut, Address: peer.GetAddress(), Path: path,
		Token: s.Token(auth.Store), Body: body, Size: size}, s.patience())
	switch liveness.Status(err) {
	case http.StatusInsufficientStorage:
		if mode != packs.Sparing { // or else it may well have room for uploads
			s.peers.Avoid(peer.GetAddress(), 4*s.patience())
		}
	case http.StatusUnprocessableEntity:
		err = s.verifyAfter(id, err)
	}
	if err != nil {
		return "", err
	}
	// An address can pass to another store, even this one, before the directory says so.
	if claims, err := auth.Peek(string(receipt)); err != nil || claims.GetName() != peer.GetName() {
		return "", fmt.Errorf("the server at %s is not %s", peer.GetAddress(), peer.GetName())
	}
	return string(receipt), nil
}

func (s *server) acceptCopy(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	id, m, body, err := s.arriving(r, beat)
	if err != nil {
		return nil, err
	}
	defer s.recheck(id, s.surveys.Load())
	mode, holdings := packs.Once, s.holdings()
	if query := r.URL.Query(); query.Has("sparing") {
		mode = packs.Sparing
	} else if query.Has("repair") {
		mode = packs.Beside
	}
	if err := s.keep(id, m, body, mode); err != nil {
		return nil, err
	}
	// The disk may have spoiled an earlier copy, and a store may be about to leave on the strength of this one.
	if mode != packs.Once {
		if err := s.disk.Check(id, beat.Watch); err != nil {
			return nil, refuse(http.StatusServiceUnavailable, "cannot read the copy back: %v", err)
		}
	}
	return []byte(s.receipt(id, m, holdings)), nil
}
