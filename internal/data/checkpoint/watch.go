package checkpoint

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/syntax/glob"
)

// Whoever may read a task's outputs may watch its saves and parts. A save may be replaced many times in a
// round trip, so one request both finds the newest and reads it. The answer is its hash, its manifest, and the wanted files.

const watchPath = "/v1/saved"

// Wanted picks some of a parcel's files.
type Wanted struct {
	Patterns []string      `json:"patterns"`
	Has      []parcel.Hash `json:"has"` // contents that are not to be sent
}

// Picks reports whether a name fits any of the patterns.
func (w Wanted) Picks(name string) bool {
	return slices.ContainsFunc(w.Patterns, func(pattern string) bool { return glob.Picks(pattern, name) })
}

// Of lists the files to send, each content once.
func (w Wanted) Of(m *parcel.Manifest) (files []parcel.File) {
	has := map[parcel.Hash]bool{}
	for _, hash := range w.Has {
		has[hash] = true
	}
	for _, f := range m.Files {
		if !has[f.Hash] && w.Picks(f.Name) {
			files, has[f.Hash] = append(files, f), true
		}
	}
	return files
}

type watchRequest struct {
	Wanted
	Task    uint64       `json:"task"`
	Job     uint32       `json:"job"`
	Piece   uint32       `json:"piece"`
	Handout uint64       `json:"handout"`
	Oldest  uint32       `json:"oldest"`
	Attempt uint32       `json:"attempt"`
	Part    *parcel.Hash `json:"part"` // or else it asks for the newest save of the attempts from Oldest to Attempt
}

// mostPatterns bounds what one request may have a server do.
const mostPatterns = 64

func (s *service) serveWatchers() {
	s.node.Handle("POST "+watchPath, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req watchRequest
		if err := json.NewDecoder(io.LimitReader(r.Body, 80*parcel.MaxFiles)).Decode(&req); err != nil || len(req.Patterns) > mostPatterns ||
			slices.ContainsFunc(req.Patterns, func(pattern string) bool { return glob.Check(pattern) != nil }) {
			http.Error(w, "the request is malformed, or has too many patterns", http.StatusBadRequest)
			return
		}
		if req.Task == 0 || auth.Caller(r.Context()).GetReadsSaves() != req.Task {
			http.Error(w, "the capability does not read this task's saves", http.StatusForbidden)
			return
		}
		<-s.opened
		for range triesPerCopy { // a save may be replaced just as it is opened
			if s.show(w, req) {
				return
			}
		}
		http.Error(w, "it is not here", http.StatusNotFound)
	}), auth.Data, api.Role_ROLE_CAPABILITY)
}

// show reports whether it has begun to answer. The caller notices an answer that is cut short.
func (s *service) show(w io.Writer, req watchRequest) bool {
	j, in, best := job{req.Task, req.Job, req.Piece, req.Handout}, s.parts, Version{}
	if req.Part != nil {
		best = Version{Attempt: req.Attempt, Hash: *req.Part}
	}
	for _, dir := range s.loadsOf {
		for _, v := range dir.versions(j) {
			if req.Part == nil && req.Oldest <= v.Attempt && v.Attempt <= req.Attempt && v.compare(best) > 0 {
				in, best = dir, v
			}
		}
	}
	file, err := in.open(j, best)
	if err != nil {
		return false
	}
	defer file.Close()
	m := file.manifest
	if m == nil {
		return false
	}
	answer := []io.Reader{bytes.NewReader(m.Hash[:]), bytes.NewReader(m.Head())}
	for _, f := range req.Of(m) {
		answer = append(answer, io.NewSectionReader(file, f.Offset, f.Size))
	}
	_, _ = io.Copy(w, io.MultiReader(answer...))
	return true
}

// Watch reads a piece's part from the caches, or else a recent save of it, and returns its manifest. It calls keep with each wanted file,
// which must verify it. It asks only the likeliest servers, and fails with ErrNone if those that answer have nothing, which proves no loss.
func (c *Client) Watch(ctx context.Context, capability string, piece *api.BegunPiece, wanted Wanted, keep func(parcel.File, io.Reader) error) (*parcel.Manifest, error) {
	req, path, regions := watchOf(piece, wanted)
	var failure error
	answered := false
	ask := func(via *liveness.Client, servers []*api.Node) *parcel.Manifest {
		lacking := 0
		for _, n := range via.Prefer(servers, c.patience()) {
			if lacking == copies && req.Part == nil || lacking > 0 && via.Avoided(n.GetAddress()) || errors.Is(failure, parcel.ErrLocal) {
				break
			}
			m, err := c.readShown(ctx, server{via, n.GetAddress()}, capability, req, keep)
			switch {
			case err == nil:
				return m
			case liveness.Status(err) == http.StatusNotFound:
				lacking, answered = lacking+1, true
			default:
				failure = err
			}
		}
		return nil
	}
	for _, region := range regions {
		if m := ask(c.caches, keepers(path, c.directory().Servers(api.Role_ROLE_CACHE, region))); m != nil {
			return m, nil
		}
	}
	if answered && req.Part == nil && !errors.Is(failure, parcel.ErrLocal) {
		return nil, ErrNone
	}
	if m := ask(c.stores, keepers(path, placement.AtCentre(c.directory()))); m != nil {
		return m, nil
	} else if failure == nil {
		failure = ErrNone
	}
	return nil, failure
}

// Fullest is Watch for a caller that lets the piece's progress go afterwards. It asks every server that may have a copy, and reads the one whose
// wanted files are largest. It fails with ErrNone only if too few are silent to hide one.
func (c *Client) Fullest(ctx context.Context, capability string, piece *api.BegunPiece, wanted Wanted, keep func(parcel.File, io.Reader) error) (*parcel.Manifest, error) {
	type answer struct {
		server
		size int64
		err  error
	}
	req, _, regions := watchOf(piece, Wanted{})
	var groups [][]answer // each save is on two of a group
	var asking sync.WaitGroup
	ask := func(via *liveness.Client, servers []*api.Node) {
		group := make([]answer, len(servers))
		for i, n := range servers {
			asking.Go(func() {
				a := answer{server: server{via, n.GetAddress()}}
				m, err := c.readShown(ctx, a.server, capability, req, nil)
				if a.err = err; err == nil {
					for _, f := range wanted.Of(m) {
						a.size += f.Size
					}
				}
				group[i] = a
			})
		}
		groups = append(groups, group)
	}
	for _, region := range regions {
		ask(c.caches, c.directory().Servers(api.Role_ROLE_CACHE, region))
	}
	asking.Wait() // since a cache lets go of a save only after the stores have it
	ask(c.stores, placement.AtCentre(c.directory()))
	asking.Wait()

	var holders []answer
	failure := ErrNone
	for _, group := range groups {
		var silent []error
		for _, a := range group {
			if a.err == nil {
				holders = append(holders, a)
			} else if liveness.Status(a.err) != http.StatusNotFound {
				silent = append(silent, a.err)
			}
		}
		if len(silent) > 0 && (req.Part != nil || len(silent) >= min(copies, len(group))) { // a part is known to have been stored
			failure = errors.Join(silent...)
		}
	}
	slices.SortStableFunc(holders, func(a, b answer) int { return cmp.Compare(b.size, a.size) })
	req.Wanted = wanted
	for _, h := range holders {
		m, err := c.readShown(ctx, h.server, capability, req, keep)
		if err == nil {
			return m, nil
		}
		failure = err
	}
	return nil, failure
}

// watchOf returns the request for a piece's part or saves, the path by which they are placed, and the regions that may have them.
func watchOf(piece *api.BegunPiece, wanted Wanted) (req watchRequest, path string, regions []string) {
	id := piece.GetId()
	req = watchRequest{Wanted: wanted, Task: id.GetTask(), Job: id.GetJob(), Piece: id.GetPiece(), Handout: id.GetHandout(), Oldest: piece.GetOldest(), Attempt: id.GetAttempt()}
	if part := piece.GetPart(); part != nil {
		req.Part = new(parcel.HashFrom(part.GetHash()))
		return req, partsPath(id), []string{part.GetRegion()}
	}
	return req, jobPath(id), piece.GetRegions()
}

func (c *Client) readShown(ctx context.Context, from server, capability string, wanted watchRequest, keep func(parcel.File, io.Reader) error) (*parcel.Manifest, error) {
	body, _ := json.Marshal(wanted) // cannot fail
	call := liveness.Request{Method: http.MethodPost, Address: from.address, Path: watchPath, Token: capability, Body: io.NopCloser(bytes.NewReader(body)), Size: int64(len(body))}
	answer, err := from.via.Call(ctx, call, c.patience())
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	var hash parcel.Hash
	if _, err := io.ReadFull(answer, hash[:]); err != nil {
		return nil, err
	}
	if wanted.Part != nil { // the log's word counts, and not the server's
		hash = *wanted.Part
	}
	m, err := parcel.ReadManifest(answer, hash)
	if err != nil {
		return nil, err
	}
	for _, f := range wanted.Of(m) {
		if err := keep(f, answer); err != nil {
			return nil, err
		}
	}
	return m, nil
}
