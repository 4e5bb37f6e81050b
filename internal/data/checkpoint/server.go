package checkpoint

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/stripe"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

const (
	// A checkpoint that is neither replaced nor discarded outlasts the longest wait and the longest hold by this many leases: a day by default.
	lifeInLeases = 1440
	// For this many a cache does not hand it to the stores to make room. After that its job may well be held, or have moved.
	keptLeases = 60

	jobRoute     = routePrefix + "{task}/{job}"
	versionRoute = jobRoute + "/{attempt}/{serial}/{hash}"
	// offsiteParameter marks the one copy of a save whose cache is to send it out of the region.
	offsiteParameter = "far"
	// knownParameter marks the listing of a job that is known to have saved.
	knownParameter = "known"
)

// service is what caches and stores share: jobs may save to either, and load from either.
type service struct {
	node        *node.Node
	role        api.Role
	began       time.Time
	incarnation atomic.Pointer[string]
	disks       []*disk
	moving      sync.Mutex // held while another is chosen for new saves
	doubts      atomic.Pointer[doubts]
	refusal     atomic.Pointer[error] // why its drain has not ended
	saveDir     *saveDir
	parts       *saveDir
	loadsOf     []*saveDir // where a job's saves are looked for
	offsite     func(job)  // is told of a save that is to be copied out of the region
	peerConns   *http.Transport
	toPeers     *liveness.Client
	gates       gates
	stripes     stripe.Server // of loads from other regions
	lone        sync.Map      // the jobs whose second copies are this cache's to make
	opened      chan struct{} // closed once the saveDirs may be used
}

// WithParts is the most that a server with that limit for saves reserves in all.
func WithParts(limit int64) int64 { return limit + limit/2 }

// newService keeps at most limit bytes of saves in dir, and half as many of parts beside it. It also serves the saves in others.
func newService(n *node.Node, role api.Role, dir string, limit int64, room Room, others ...*saveDir) *service {
	s := &service{node: n, role: role, began: time.Now(), saveDir: newSaveDir(dir, limit, room), parts: newSaveDir(dir+partsSuffix, WithParts(limit)-limit, room), offsite: func(job) {}, opened: make(chan struct{})}
	s.disks, s.parts.home.disk = []*disk{s.saveDir.home.disk}, s.saveDir.home.disk
	s.peerConns = n.Dialer.Bulk(role)
	s.toPeers = liveness.NewClient(&http.Client{Transport: s.peerConns})
	s.incarnation.Store(new(rand.Text()))
	s.loadsOf = append([]*saveDir{s.saveDir}, others...)
	s.handle("GET "+jobRoute, s.list)
	s.handle("GET "+versionRoute, s.load)
	s.handle("POST "+jobRoute, s.standIn)
	s.handle("PUT "+jobRoute, s.passOnNow)
	s.handle("DELETE "+jobRoute, s.discard)
	s.handle("PATCH "+jobRoute, s.finish)
	s.handle("POST "+versionRoute, s.compare)
	s.handle("PUT "+versionRoute, s.save)
	s.serveParts()
	s.serveWatchers()
	s.takeHandovers()
	s.serveIncarnation()
	s.doubts.Store(&doubts{before: s.began})
	n.AmendStatus(s.report)
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tess_checkpoint_bytes", Help: "Bytes of checkpoints held."},
		func() (bytes float64) {
			for _, v := range s.loadsOf {
				bytes += float64(v.usedBytes())
			}
			return bytes
		}))
	return s
}

func (s *service) saveDirs() []*saveDir { return append(slices.Clip(s.loadsOf), s.parts) }

func (s *service) open() (err error) {
	defer close(s.opened)
	for _, v := range s.saveDirs() {
		err = errors.Join(err, v.scan(s.began))
	}
	for _, d := range s.disks[1:] {
		s.judge(d, s.takeUp(d))
	}
	s.saveDir.keepsLast, s.parts.keepsLast = true, true
	return err
}

// run hands over, repairs, and drops what no job can want any more, until ctx ends.
func (s *service) run(ctx context.Context) {
	stores := s.node.Dialer.Bulk(api.Role_ROLE_STORE)
	defer s.peerConns.CloseIdleConnections()
	defer stores.CloseIdleConnections()
	toPeers, toStores := s.toPeers, liveness.NewClient(&http.Client{Transport: stores})
	var copying sync.WaitGroup
	defer copying.Wait()
	copying.Go(func() { s.handOver(ctx, toPeers, toStores) })
	copying.Go(func() { s.repair(ctx, toPeers, toStores) })
	for _, d := range s.disks {
		copying.Go(func() { s.watchDisk(ctx, d) })
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.node.Directory().Lease()):
			s.dropOld()
		}
	}
}

// dropOld expires only what has grown old in this process. A file's date may come of a wrong clock, or of an outage
// in which its job's own timers stood still. So for one that was found old, the leader is asked whether its job has ended.
func (s *service) dropOld() {
	d := s.node.Directory()
	maxWait := api.Duration(d.GetLayout().GetSettings().GetMaxWaitS())
	before := time.Now().Add(-maxWait).Add(-maxWait).Add(-lifeInLeases * d.Lease())
	for _, v := range s.saveDirs() {
		if s.began.Before(before) {
			v.expire(before)
		} else if v.holdsOlder(before) {
			v.crowded.Store(true)
		}
	}
}

// Server keeps checkpoints in a cache's process.
type Server struct {
	*service
	uploader *uploader
}

// NewServer mounts the service on n. It keeps at most limit bytes in dir, and half as many of parts beside it, all reserved from room.
// It also finds what the other disks hold, and turns to one of them if that of dir fails.
func NewServer(n *node.Node, dir string, limit int64, room Room, others ...Disk) (*Server, error) {
	s := &Server{service: newService(n, api.Role_ROLE_CACHE, dir, limit, room)}
	for _, d := range others {
		s.disks = append(s.disks, &disk{Disk: d})
	}
	if err := s.open(); err != nil {
		return nil, fmt.Errorf("open checkpoints: %w", err)
	}
	n.Handle("GET "+stripe.LanePath, &s.stripes, auth.Data, api.Role_ROLE_CAPABILITY)
	s.uploader = &uploader{node: n, saveDir: s.saveDir, earned: map[job]float64{}}
	s.offsite = s.uploader.note
	return s, nil
}

// Run sends copies out of the region and drops old checkpoints, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	var sending sync.WaitGroup
	sending.Go(func() { s.uploader.run(ctx) })
	s.run(ctx)
	sending.Wait()
	return nil
}

// handle lets a capability reach only its own job, and passes on its attempt number.
func (s *service) handle(pattern string, h func(http.ResponseWriter, *http.Request, job, uint32)) {
	s.node.Handle(pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := addressed(r)
		if id == nil || routePrefix+r.PathValue("task")+"/"+r.PathValue("job") != jobPath(id) {
			http.Error(w, "the capability is not for this job's checkpoints", http.StatusForbidden)
			return
		}
		<-s.opened
		h(w, r, jobOf(id), id.GetAttempt())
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

func (s *service) list(w http.ResponseWriter, r *http.Request, j job, _ uint32) {
	var versions []Version
	for _, v := range s.loadsOf {
		versions = append(versions, v.versions(j)...)
	}
	if len(versions) == 0 && r.URL.Query().Has(knownParameter) && s.mayHoldMore() {
		http.Error(w, "one of this cache's disks has yet to load", http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(versions) // fails only if the caller has gone
}

// standIn has this cache send the job's save out of the region, since the one that was to do so did not take it.
func (s *service) standIn(_ http.ResponseWriter, _ *http.Request, j job, _ uint32) { s.offsite(j) }

func (s *service) discard(_ http.ResponseWriter, _ *http.Request, j job, attempt uint32) {
	for _, v := range s.loadsOf {
		v.discard(j, attempt)
	}
}

func (s *service) load(w http.ResponseWriter, r *http.Request, j job, _ uint32) {
	if v, ok := parseVersion(w, r); ok {
		i := slices.IndexFunc(s.loadsOf, func(in *saveDir) bool { return slices.Contains(in.versions(j), v) })
		s.serve(w, r, s.loadsOf[max(i, 0)], j, v)
	}
}

func (s *service) serve(w http.ResponseWriter, r *http.Request, from *saveDir, j job, version Version) {
	f, err := from.open(j, version)
	if errors.Is(err, fs.ErrNotExist) {
		http.Error(w, "that checkpoint is no longer here", http.StatusNotFound)
		return
	} else if err != nil {
		http.Error(w, "that checkpoint cannot be read just now", http.StatusServiceUnavailable)
		return
	}
	defer f.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	s.stripes.Wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeContent(w, r, "", time.Time{}, f) })).ServeHTTP(w, r)
}

func (s *service) save(w http.ResponseWriter, r *http.Request, j job, attempt uint32) {
	v, ok := parseVersion(w, r)
	if !ok {
		return
	}
	if v.Attempt > attempt { // it may store again what it has loaded
		http.Error(w, "the capability is for an earlier attempt", http.StatusForbidden)
		return
	}
	heart := liveness.Beat(w, liveness.Patience(s.node.Directory().Lease()))
	if isLargeAndLast(r) {
		defer s.awaitTurn(r, heart)()
	}
	err := s.receive(r, heart, j, v)
	if heart.Stop(); err != nil {
		refuse(w, err)
		return
	}
	if r.URL.Query().Has(offsiteParameter) {
		s.offsite(j)
	}
	if isLargeAndLast(r) {
		s.lone.Store(j, true)
		_, _ = io.WriteString(w, passedOn) // fails only if the caller has gone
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
