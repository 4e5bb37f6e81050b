package checkpoint

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

const (
	// A checkpoint that is neither replaced nor discarded goes after this many leases: a day by default.
	lifeInLeases = 1440
	// For this many it does not give way to another job's. After that its job may well have been cancelled, or have moved.
	keptLeases = 60

	jobRoute     = routePrefix + "{task}/{job}"
	versionRoute = jobRoute + "/{attempt}/{serial}/{hash}"
	// offsiteParameter marks the one copy of a save whose cache is to send it out of the region.
	offsiteParameter = "far"
)

// service is what caches and stores share: a saveDir, from which jobs may load.
type service struct {
	node    *node.Node
	saveDir *saveDir
	opened  chan struct{} // closed once the saveDir may be used
}

func newService(n *node.Node, dir string, limit int64, room Room) service {
	s := service{n, newSaveDir(dir, limit, room), make(chan struct{})}
	s.handle("GET "+jobRoute, s.list)
	s.handle("GET "+versionRoute, s.load)
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tess_checkpoint_bytes", Help: "Bytes of checkpoints held."},
		func() float64 { return float64(s.saveDir.usedBytes()) }))
	return s
}

func (s service) open() error {
	defer close(s.opened)
	return s.saveDir.scan()
}

// expire drops old checkpoints until ctx ends.
func (s service) expire(ctx context.Context, saveDirs ...*saveDir) {
	for {
		lease := s.node.Directory().Lease()
		select {
		case <-ctx.Done():
			return
		case <-time.After(lease):
			for _, v := range saveDirs {
				v.expire(time.Now().Add(-lifeInLeases * lease))
			}
		}
	}
}

// Server keeps checkpoints in a cache's process.
type Server struct {
	service
	uploader *uploader
	parts    *saveDir
}

// NewServer mounts the service on n. It keeps at most limit bytes in dir, and half as many of parts beside it, all reserved from room.
func NewServer(n *node.Node, dir string, limit int64, room Room) (*Server, error) {
	s := &Server{service: newService(n, dir, limit, room), parts: newSaveDir(dir+"-parts", limit/2, room)}
	if err := errors.Join(s.open(), s.parts.scan()); err != nil {
		return nil, fmt.Errorf("open checkpoints: %w", err)
	}
	s.uploader = &uploader{node: n, saveDir: s.saveDir, earned: map[job]float64{}}
	s.handle("DELETE "+jobRoute, s.discard)
	s.handle("POST "+versionRoute, s.compare)
	s.handle("PUT "+versionRoute, s.save)
	s.serveParts()
	return s, nil
}

// Run sends copies out of the region and drops old checkpoints, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	var sending sync.WaitGroup
	sending.Go(func() { s.uploader.run(ctx) })
	s.expire(ctx, s.saveDir, s.parts)
	sending.Wait()
	return nil
}

// handle lets a capability reach only its own job, and passes on its attempt number.
func (s service) handle(pattern string, h func(http.ResponseWriter, *http.Request, job, uint32)) {
	s.node.Handle(pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := auth.Caller(r.Context()).GetAttempt()
		if id == nil || routePrefix+r.PathValue("task")+"/"+r.PathValue("job") != jobPath(id) {
			http.Error(w, "the capability is not for this job's checkpoints", http.StatusForbidden)
			return
		}
		<-s.opened
		h(w, r, job{id.GetTask(), id.GetJob(), id.GetPiece()}, id.GetAttempt())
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

func (s service) list(w http.ResponseWriter, _ *http.Request, j job, _ uint32) {
	_ = json.NewEncoder(w).Encode(s.saveDir.versions(j)) // fails only if the caller has gone
}

func (s *Server) discard(_ http.ResponseWriter, _ *http.Request, j job, attempt uint32) {
	s.saveDir.discard(j, attempt)
}

func (s service) load(w http.ResponseWriter, r *http.Request, j job, _ uint32) {
	v, ok := parseVersion(w, r)
	if ok {
		s.saveDir.serve(w, r, j, v)
	}
}

func (v *saveDir) serve(w http.ResponseWriter, r *http.Request, j job, version Version) {
	f, err := v.open(j, version)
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
	if v.Attempt > attempt { // it may store again what it has loaded
		http.Error(w, "the capability is for an earlier attempt", http.StatusForbidden)
		return
	}
	heart := liveness.Beat(w, liveness.Patience(s.node.Directory().Lease()))
	err := s.receive(r, heart, j, v)
	heart.Stop()
	if err != nil {
		refuse(w, err)
	} else if r.URL.Query().Has(offsiteParameter) {
		s.uploader.note(j)
	}
}

// refuse says why a save or a part was not kept.
func refuse(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, parcel.ErrCorrupt):
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	case errors.Is(err, errPastLimit):
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}
