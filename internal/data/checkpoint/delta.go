package checkpoint

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/liveness"
)

// Each checkpoint holds all of a job's progress, so most of a large one is in the last already.
// The client shows the cache the new manifest, and then sends only the files that it lacks.
// The cache writes only those too: see savefile.go.

// Below this size, asking costs more than sending.
const leastDelta = 256 << 10

// overlap says which of a manifest's files are in the save Base.
type overlap struct {
	Base Version `json:"base"`
	Has  []bool  `json:"has"`
}

// send puts p where req says, and returns the server's answer. Its path ends in a query, which may be empty.
func (c *Client) send(ctx context.Context, via *liveness.Client, req liveness.Request, p *parcel.Parcel) ([]byte, error) {
	if p.Size >= leastDelta && len(p.Files) > 1 {
		if answer, err := sendDelta(ctx, via, req, p, c.patience()); liveness.Status(err) == 0 {
			return answer, err
		} // a refusal: the cache has no earlier save, or has just lost it
	}
	return c.sendWhole(ctx, via, req, p)
}

func (c *Client) sendWhole(ctx context.Context, via *liveness.Client, req liveness.Request, p *parcel.Parcel) ([]byte, error) {
	req.Method, req.Body, req.Size = http.MethodPut, p.Open(), p.Size
	return via.Fetch(ctx, req, c.patience())
}

func sendDelta(ctx context.Context, via *liveness.Client, req liveness.Request, p *parcel.Parcel, patience time.Duration) ([]byte, error) {
	req.Method, req.Body, req.Size = http.MethodPost, io.NopCloser(bytes.NewReader(p.Head())), int64(len(p.Head()))
	text, err := via.Fetch(ctx, req, patience)
	var o overlap
	if err == nil {
		err = json.Unmarshal(text, &o)
	}
	if err != nil {
		return nil, err
	}
	base, _ := json.Marshal(o.Base) // cannot fail
	req.Method, req.Path = http.MethodPut, req.Path+"&base="+url.QueryEscape(string(base))
	req.Body, req.Size = p.OpenWithout(o.Has)
	return via.Fetch(ctx, req, patience)
}

// base is an earlier save, open for reading.
type base struct {
	*opened
	Version
	members map[identity]int
}

// identity is what makes two members the same.
type identity struct {
	hash parcel.Hash
	size int64
}

func (v *saveDir) openBase(j job, version Version) (*base, error) {
	f, err := v.open(j, version)
	if err != nil {
		return nil, err
	} else if f.manifest == nil {
		return nil, errors.Join(parcel.ErrCorrupt, f.Close())
	}
	b := &base{f, version, make(map[identity]int, len(f.manifest.Files))}
	for i, file := range f.manifest.Files {
		b.members[identity{file.Hash, file.Size}] = i
	}
	return b, nil
}

// member finds the base's member that has the bytes of f.
func (b *base) member(f parcel.File) (index int, has bool) {
	index, has = b.members[identity{f.Hash, f.Size}]
	return index, has
}

// fill returns the bytes of all m's files, given those of the ones that the base lacks.
func (b *base) fill(m *parcel.Manifest, rest io.Reader) io.Reader {
	parts := make([]io.Reader, len(m.Files))
	for i, f := range m.Files {
		if old, has := b.member(f); has {
			parts[i] = io.NewSectionReader(b.file, b.places[old], f.Size)
		} else {
			parts[i] = io.LimitReader(rest, f.Size)
		}
	}
	return io.MultiReader(parts...)
}

func (s *service) compare(w http.ResponseWriter, r *http.Request, j job, _ uint32) {
	v, ok := parseVersion(w, r)
	if !ok {
		return
	}
	m, err := parcel.ReadManifest(r.Body, v.Hash)
	versions := s.saveDir.versions(j)
	if err != nil || len(versions) == 0 {
		http.Error(w, "there is nothing to compare", http.StatusNotFound)
		return
	}
	o := overlap{Base: versions[len(versions)-1], Has: make([]bool, len(m.Files))}
	b, err := s.saveDir.openBase(j, o.Base)
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	defer b.Close()
	for i, f := range m.Files {
		_, o.Has[i] = b.member(f)
	}
	_ = json.NewEncoder(w).Encode(o) // fails only if the caller has gone
}

// receive keeps a save whose body may leave out the files of the base that its request names.
func (s *service) receive(r *http.Request, heart *liveness.Heartbeat, j job, v Version) error {
	m, err := parcel.ReadManifest(r.Body, v.Hash)
	if err != nil {
		return err
	}
	stale, named := time.Now().Add(-keptLeases*s.node.Directory().Lease()), r.URL.Query().Get("base")
	if named == "" {
		return s.saveDir.put(j, v, m, heart.Watch(r.Body), stale)
	}
	var version Version
	if err := json.Unmarshal([]byte(named), &version); err != nil {
		return err
	}
	b, err := s.saveDir.openBase(j, version)
	if err != nil {
		return err
	}
	defer b.Close()
	return s.saveDir.putOn(b, j, v, m, r.Body, heart.Watch, stale)
}
