package checkpoint

import (
	"context"
	"errors"
	"io"
	"net/http"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/liveness"
)

// PassOn calls send with an output that PutPart has parked in the client's region. Its bytes are read from their holder as send reads them, and shown to read.
// If send fails with parcel.ErrSource, it is called again for the next copy. The error is ErrLost if every server says that it has none.
func (c *Client) PassOn(ctx context.Context, id *api.AttemptID, parked *api.Parked, read io.Writer, send func(*parcel.Parcel) error) error {
	hash, failure := parcel.HashFrom(parked.GetHash()), ErrLost
	for _, s := range c.partHolders(id, c.directory().Servers(api.Role_ROLE_CACHE, c.region)) {
		p, err := remoteParcel(hash, func(offset int64) (io.ReadCloser, error) {
			body, err := s.via.Call(ctx, liveness.Request{
				Method: http.MethodGet, Address: s.address, Path: partPath(id, id.GetPiece(), id.GetAttempt(), hash),
				Token: parked.GetCheckpointCapability(), From: offset,
			}, c.patience())
			return struct {
				io.Reader
				io.Closer
			}{io.TeeReader(body, read), body}, err
		})
		if err == nil {
			if err = send(p); !errors.Is(err, parcel.ErrSource) {
				return err
			}
		}
		if liveness.Status(err) != http.StatusNotFound {
			failure = err
		}
	}
	return failure
}

func remoteParcel(hash parcel.Hash, open func(offset int64) (io.ReadCloser, error)) (*parcel.Parcel, error) {
	head, err := open(0)
	if err != nil {
		return nil, err
	}
	defer head.Close()
	m, err := parcel.ReadManifest(head, hash)
	if err != nil {
		return nil, err
	}
	return m.From(open), nil
}

// DiscardParked frees a parked output, as far as the caches answer.
func (c *Client) DiscardParked(ctx context.Context, id *api.AttemptID, parked *api.Parked) {
	c.DiscardParts(ctx, parked.GetCheckpointCapability(), id, &api.Piece{
		Parts:  []*api.Part{{Piece: id.GetPiece(), Region: c.region}},
		Caches: map[string]*api.Nodes{c.region: {Nodes: keepers(partsPath(id), c.directory().Servers(api.Role_ROLE_CACHE, c.region))}},
	})
}
