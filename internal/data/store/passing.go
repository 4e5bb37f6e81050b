package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

// An object crosses a link once. A further copy beyond that link is made by the store there that has it.

var errNoNeighbour = errors.New("no store beside it would pass the object on")

// passOn has a holder that stands beside a far peer give it a copy, and returns the peer.
func (r repair) passOn(ctx context.Context, holders []*api.Node, peer *api.Node, id packs.ID) (*api.Node, error) {
	i := slices.IndexFunc(holders, func(n *api.Node) bool { return n.GetRegion() == peer.GetRegion() && placement.Among(r.view.up, n) })
	if i < 0 || peer.GetRegion() == r.Region {
		return nil, errNoNeighbour
	}
	query := url.Values{"to": {peer.GetName()}, "owner": {ownerOf(ctx)}}
	receipt, err := r.peers.Fetch(ctx, liveness.Request{
		Method: http.MethodPost, Address: holders[i].GetAddress(), Name: holders[i].GetName(), Token: r.Token(auth.Store),
		Path: copyPath + storeclient.Query(id.Key, id.Hash) + "&" + query.Encode(),
	}, r.farPatience())
	switch status := liveness.Status(err); {
	case err == nil && r.signer(string(receipt)).GetName() == peer.GetName():
		r.relyOnReceipt(id, string(receipt))
		return peer, nil
	case status == 0 && err != nil, status == http.StatusGone, status == http.StatusInsufficientStorage:
		return nil, fmt.Errorf("through %s: %w", holders[i].GetName(), err)
	}
	return nil, errNoNeighbour // it has lost its copy, cannot reach the peer, or is of release 0.8
}

// passCopy is the holder's part. It answers with the peer's receipt.
func (s *server) passCopy(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	id, err := requested(r, true)
	if err != nil {
		return nil, err
	}
	o, err := s.disk.Find(id)
	if err != nil {
		return nil, err
	}
	peer := s.Directory().Node(r.URL.Query().Get("to"))
	if peer.GetRole() != api.Role_ROLE_STORE {
		return nil, refuse(http.StatusBadRequest, "there is no such store")
	}
	receipt, err := s.send(beat.Follow(r.Context()), shipment{id: id, size: o.Size, mode: packs.Sparing, open: s.opener(id, beat.Watch)}, peer, nil)
	return []byte(receipt), err
}
