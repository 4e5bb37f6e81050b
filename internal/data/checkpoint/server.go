package checkpoint

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/pulse"
	"example.org/tess/internal/node"
)

const (
	// A checkpoint that is neither replaced nor discarded goes after this many leases: a day by default.
	lifeInLeases = 1440
	// For this many it does not give way to another job's. After that its job may well have been cancelled, or have moved.
	keptLeases = 60
)

// Server keeps checkpoints in a cache's process.
type Server struct {
	node  *node.Node
	vault *vault
}

// NewServer mounts the service on n. It keeps at most limit bytes in dir, all reserved from room.
func NewServer(n *node.Node, dir string, limit int64, room Room) (*Server, error) {
	v := newVault(dir, limit, room)
	if err := v.scan(); err != nil {
		return nil, fmt.Errorf("open checkpoints: %w", err)
	}
	s := &Server{n, v}
	const job, version = routePrefix + "{task}/{job}", "/{attempt}/{serial}/{hash}"
	s.handle("GET "+job, s.list)
	s.handle("DELETE "+job, s.discard)
	s.handle("GET "+job+version, s.load)
	s.handle("POST "+job+version, s.compare)
	s.handle("PUT "+job+version, s.save)
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tess_checkpoint_bytes", Help: "Bytes of checkpoints held."},
		func() float64 { return float64(v.usedBytes()) }))
	return s, nil
}

// Run drops old checkpoints until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	for {
		lease := s.node.Directory().Lease()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(lease):
			s.vault.expire(time.Now().Add(-lifeInLeases * lease))
		}
	}
}

// handle lets a capability reach only its own job, and passes on its attempt number.
func (s *Server) handle(pattern string, h func(http.ResponseWriter, *http.Request, job, uint32)) {
	s.node.Handle(pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := auth.Caller(r.Context()).GetAttempt()
		if id == nil || routePrefix+r.PathValue("task")+"/"+r.PathValue("job") != jobPath(id) {
			http.Error(w, "the capability is not for this job's checkpoints", http.StatusForbidden)
			return
		}
		h(w, r, job{id.GetTask(), id.GetJob()}, id.GetAttempt())
	}), auth.Data, api.Role_ROLE_CAPABILITY)
}

func parseVersion(w http.ResponseWriter, r *http.Request) (v Version, ok bool) {
	attempt, err1 := strconv.ParseUint(r.PathValue("attempt"), 10, 32)
	serial, err2 := strconv.ParseUint(r.PathValue("serial"), 10, 64)
	v = Version{Attempt: uint32(attempt), Serial: serial}
	if err := errors.Join(err1, err2, v.Hash.UnmarshalText([]byte(r.PathValue("hash")))); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return v, false
	}
	return v, true
}

func (s *Server) list(w http.ResponseWriter, _ *http.Request, j job, _ uint32) {
	_ = json.NewEncoder(w).Encode(s.vault.versions(j)) // fails only if the caller has gone
}

func (s *Server) discard(_ http.ResponseWriter, _ *http.Request, j job, attempt uint32) {
	s.vault.discard(j, attempt)
}

func (s *Server) load(w http.ResponseWriter, r *http.Request, j job, _ uint32) {
	v, ok := parseVersion(w, r)
	if !ok {
		return
	}
	f, err := s.vault.open(j, v)
	if err != nil {
		http.Error(w, "that checkpoint is no longer here", http.StatusNotFound)
		return
	}
	defer f.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", time.Time{}, f)
}

func (s *Server) save(w http.ResponseWriter, r *http.Request, j job, attempt uint32) {
	v, ok := parseVersion(w, r)
	if !ok {
		return
	}
	if v.Attempt != attempt {
		http.Error(w, "the capability is for another attempt", http.StatusForbidden)
		return
	}
	heart := pulse.Beat(w, pulse.Patience(s.node.Directory().Lease()))
	err := s.receive(r, heart, j, v)
	heart.Stop()
	switch {
	case err == nil:
	case errors.Is(err, parcel.ErrCorrupt):
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	case errors.Is(err, errPastLimit):
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}
