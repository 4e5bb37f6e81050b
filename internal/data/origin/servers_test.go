package origin

import (
	"bytes"
	"context"
	"hash/adler32"
	"io"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin/archive"
)

// A dataServer has one file, with these bytes.
type dataServer struct {
	archive.Source
	data []byte
}

func (d dataServer) Read(context.Context, string, int64, int64) (io.ReadCloser, int64, error) {
	return io.NopCloser(bytes.NewReader(d.data)), int64(len(d.data)), nil
}

// A cluster may tell a checksum, and sends readers to its first server.
type cluster struct {
	archive.Archive
	servers []archive.Source
	sum     *uint32
}

func (c cluster) Adler32(context.Context, string) (*uint32, error) { return c.sum, nil }

func (c cluster) List(_ context.Context, name string, fn func(archive.Entry) error) error {
	return fn(archive.Entry{Path: name, Copies: c.servers})
}

func (c cluster) Read(ctx context.Context, name string, from, size int64) (io.ReadCloser, int64, error) {
	return c.servers[0].Read(ctx, name, from, size)
}

func TestAnOriginTellsAHashOnlyIfItsDataServersAgree(t *testing.T) {
	t.Parallel()
	for _, sum := range []*uint32{nil, new(adler32.Checksum([]byte("good")))} {
		tellsAHashOnlyIfTheyAgree(t, sum)
	}
}

func tellsAHashOnlyIfTheyAgree(t *testing.T, sum *uint32) {
	for second, differ := range map[string]bool{"good": false, "goof": true} {
		s := &server{trees: &trees{
			life:      t.Context(),
			archive:   cluster{servers: []archive.Source{dataServer{data: []byte("good")}, dataServer{data: []byte(second)}}, sum: sum},
			preparing: preparations{byFile: map[string]*preparation{}},
			hashings:  hashings{byRound: map[string]hashing{}},
		}}
		for resp := (&api.HashResponse{Pending: true}); resp.GetPending(); {
			var err error
			resp, err = s.Hash(t.Context(), &api.HashRequest{File: &api.File{Path: "f", Size: 4}})
			if hash := resp.GetHash(); err != nil || !resp.GetPending() && (len(hash) == 0 || (string(hash) == api.CopiesDiffer) != differ) {
				t.Fatalf("beside %q it answers %v, %v", second, resp, err)
			}
		}
	}
}
