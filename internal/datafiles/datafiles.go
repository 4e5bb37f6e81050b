// Package datafiles lists and reads datasets for a program on the user's own machine, with that user's rights.
// It is what the Python package's tess:// asks, over a socket that only the user can reach.
//
// Every answer is whole or is an error with its cause: a range is read and verified before any of it is sent.
package datafiles

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/data/cacheclient"
)

const (
	// MostBytes is the longest range of one request.
	MostBytes = 4 << 20
	// A file is opened again after this long, so that its capability is fresh and a withdrawn right counts.
	openFor = time.Minute
)

// Server answers these requests. A dataset is best named with its version, and an empty region is the grid's choice.
//
//	/datasets                             ["NAME@VERSION", ...]
//	/version?dataset                      "NAME@VERSION"
//	/files?dataset                        {"PATH": SIZE, ...}
//	/size?dataset&path&region             SIZE
//	/bytes?dataset&path&region&from&to    the bytes from one offset up to another
type Server struct {
	client  *client.Client
	explain func(error) string

	mu      sync.Mutex
	opened  map[file]func() (*api.OpenResponse, error)
	since   time.Time
	regions map[string]*region
}

type file struct{ dataset, path, region string }

type region struct {
	directory atomic.Pointer[api.Directory]
	caches    *cacheclient.Client
}

// New returns a server that asks c, and words its errors with explain.
func New(c *client.Client, explain func(error) string) *Server {
	return &Server{client: c, explain: explain, regions: map[string]*region{}}
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer, err := s.answer(r.Context(), r.URL.Path, r.URL.Query())
	data, isBytes := answer.([]byte)
	if err == nil && !isBytes {
		data, err = json.Marshal(answer)
	}
	if err != nil {
		http.Error(w, s.explain(err), statusOf(err))
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	_, _ = w.Write(data) // the reader notices a short answer
}

func statusOf(err error) int {
	switch connect.CodeOf(err) {
	case connect.CodeNotFound:
		return http.StatusNotFound
	case connect.CodeUnauthenticated, connect.CodePermissionDenied:
		return http.StatusForbidden
	default:
		return http.StatusBadGateway
	}
}

func (s *Server) answer(ctx context.Context, what string, q url.Values) (any, error) {
	f := file{q.Get("dataset"), q.Get("path"), q.Get("region")}
	switch what {
	case "/datasets":
		list, err := s.client.Datasets.ListDatasets(ctx, new(api.ListDatasetsRequest))
		names := []string{}
		for _, d := range list.GetDatasets() {
			names = append(names, client.Versioned(d))
		}
		return names, err
	case "/version":
		shown, err := s.client.Datasets.ShowDataset(ctx, &api.ShowDatasetRequest{Name: f.dataset, From: 1}) // from 0 it would work out the warmth
		return client.Versioned(shown.GetDataset()), err
	case "/files":
		sizes := map[string]int64{}
		for listed, err := range s.client.Files(ctx, f.dataset) {
			if err != nil {
				return nil, err
			}
			sizes[listed.GetPath()] = listed.GetSize()
		}
		return sizes, nil
	case "/size":
		opened, err := s.open(ctx, f)
		return opened.GetInput().GetFile().GetSize(), err
	case "/bytes":
		from, fromErr := strconv.ParseInt(q.Get("from"), 10, 64)
		to, toErr := strconv.ParseInt(q.Get("to"), 10, 64)
		if fromErr == nil && toErr == nil && from >= 0 && from <= to && to-from <= MostBytes {
			return s.read(ctx, f, from, to)
		}
	}
	return nil, errors.New("the tess command does not know this request: install it and the Python package together")
}

// open asks the grid once for all who want a file at about one time.
func (s *Server) open(ctx context.Context, f file) (*api.OpenResponse, error) {
	s.mu.Lock()
	if time.Since(s.since).Abs() > openFor {
		s.opened, s.since = map[file]func() (*api.OpenResponse, error){}, time.Now().Round(0) // by the wall's clock, which goes on while a laptop sleeps
	}
	open := s.opened[f]
	if open == nil {
		open = sync.OnceValues(func() (*api.OpenResponse, error) {
			return s.client.Datasets.Open(context.WithoutCancel(ctx), &api.OpenRequest{Dataset: f.dataset, Path: f.path, Region: f.region})
		})
		s.opened[f] = open
	}
	s.mu.Unlock()
	opened, err := open()
	if err != nil {
		s.mu.Lock()
		delete(s.opened, f)
		s.mu.Unlock()
	}
	return opened, err
}

func (s *Server) read(ctx context.Context, f file, from, to int64) ([]byte, error) {
	opened, err := s.open(ctx, f)
	if err != nil {
		return nil, err
	}
	data := bytes.NewBuffer(make([]byte, 0, to-from))
	err = s.cachesOf(opened.GetDirectory()).Copy(ctx, data, opened.GetInput(), from, to-from)
	return data.Bytes(), err
}

// cachesOf returns the client of the one region whose caches d lists.
func (s *Server) cachesOf(d *api.Directory) *cacheclient.Client {
	name := d.Servers(api.Role_ROLE_CACHE, "")[0].GetRegion() // a region with none cannot be opened
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.regions[name]
	if r == nil {
		r = new(region)
		r.directory.Store(d)
		r.caches = cacheclient.New(s.client.Dialer(), name, r.directory.Load)
		r.caches.GiveUp = 30 * time.Second
		s.regions[name] = r
	}
	r.directory.Store(d)
	return r.caches
}
