// Package store is the server that keeps outputs, logs and bundles as write-once objects.
//
// A store syncs an upload, has another store sync it too, and returns both
// receipts. It deletes only what a logged tombstone covers, or a surplus copy on a logged decision. Stores keep no
// record of who holds what: when one may have lost objects or stays away, each asks the others about all its
// objects and sends what lacks a copy. Otherwise only what is known to lack a copy is looked at.
package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/courier"
	"example.org/tess/internal/data/crossing"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/data/stripe"
	"example.org/tess/internal/data/tail"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/pebbleio"
)

// Config is a store's own settings.
type Config struct {
	Capacity      int64                // bytes of objects; 0 leaves the disk as the only limit
	Disks         []disks.Spec         // if set, new objects go there and not into the store's folder
	MakeDisks     bool                 // those that are empty at this start need no `tess store init`
	ScrubRate     int64                // bytes a second; 0 is as fast as scrubPass needs
	Sync          func(*os.File) error // as in packs.Config
	LeastPatience time.Duration        // as in storeclient.Client
}

type server struct {
	*node.Node
	cfg       Config
	disk      packs.Disks
	own       *packs.Store // the disk of its folder, which has all but the objects on further disks
	tail      *tail.Server
	peers     *liveness.Client
	racer     *storeclient.Racer
	client    *storeclient.Client // for plain callers
	trees     memberTrees
	recalls   recalls
	courier   *courier.Courier
	crossings *crossing.Turns
	boot      string // random, so that peers notice each start
	first     string // its generation at the start
	sealed    string // the generation in which the last process stopped, if the disks are as it left them

	view       atomic.Pointer[view]
	surveyed   atomic.Pointer[view] // of the last survey to end
	resumed    *view                // of the last process's survey, if that still stands
	surveying  atomic.Bool
	unfinished atomic.Bool   // a pass over the objects was broken off by the stop
	surveys    atomic.Uint64 // begun
	greetings  greetings
	unanswered sync.Map // the stores, by name, that have failed a count since the last view
	ration     ration
	backlog    backlog
	claims     sync.Map // the objects that a repair is counting or copying, by packs.ID
	guests     guests
	uploading  uploading
	partials   partials
	leaving    leaving
	damage     atomic.Pointer[damage]
	audited    atomic.Pointer[storeclient.Generations] // kept for the matchmakers
	revivals   atomic.Uint64                           // batches of tombstones in which a restore lifted some
	caughtUp   atomic.Bool                             // it has had every tombstone up to some time since it started
	refused    atomic.Pointer[refusal]                 // the last upload that found no room, until one does

	surplusSeen atomic.Bool // since the last pass of shedSurplus began
	surplusOn   sync.Map    // the other stores, by name, that are yet to be told of one
	sheddings   atomic.Uint64
	sparedAt    atomic.Pointer[time.Time] // when a repair was last put off for another store's reserve
	unheardAt   atomic.Pointer[time.Time] // when the leader last failed to say whether an object is unconfirmed

	probes, readings *rounds
	tickets          tickets
	ailing           atomic.Pointer[[]string] // the stores whose vigils are not over

	repairWarnings rate.Sometimes

	uploads, uploadedBytes, sentBytes, repairs, asked, scrubbedBytes, shedCopies prometheus.Counter
}

type refusal struct {
	size int64
	at   time.Time
}

// Run serves as a store until ctx ends.
func Run(ctx context.Context, n *node.Node, cfg Config) (err error) {
	transport := newPeerTransport(n.Dialer.Bulk(api.Role_ROLE_STORE))
	defer transport.CloseIdleConnections()
	s := &server{Node: n, cfg: cfg, boot: rand.Text(), peers: liveness.NewClient(&http.Client{Transport: stripe.NewTransport(transport)})}
	s.racer, s.repairWarnings.Interval = storeclient.NewRacer(s.peers, s.patience), 10*time.Second
	s.trees.members, s.tickets.rounds, s.guests.byID = map[string]member{}, map[string]round{}, map[packs.ID]guest{}
	s.recalls.life, s.crossings = ctx, crossing.New(n.Role, n.Region, n.Directory)
	s.probes, s.readings, s.tail = newRounds(), newRounds(), tail.Mount(n)
	if err := s.open(ctx); pebbleio.Passing(err) {
		return n.Restart(ctx, err)
	} else if err != nil {
		return fmt.Errorf("open the store's objects: %w", err)
	}
	defer func() { err = errors.Join(err, s.close()) }()
	s.resume()
	n.Listener = &crowdListener{Listener: n.Listener, patience: s.patience, waited: waitedInKernel}

	s.client = storeclient.New(&http.Client{Transport: transport}, n.Directory)
	s.client.GiveUpAfter, s.client.LeastPatience = 30*time.Second, cfg.LeastPatience

	const capability, store = api.Role_ROLE_CAPABILITY, api.Role_ROLE_STORE
	stripes := new(stripe.Server)
	n.Handle(stripe.LanePath, lanes(stripes), auth.Store, capability, store)
	n.Handle("PUT "+storeclient.ObjectPath, stripes.Wrap(s.answer(s.whileWell(withOwner(s.upload)))), auth.Store, capability)
	n.Handle("POST "+storeclient.ObjectPath, s.answer(s.whileWell(withOwner(s.finish))), auth.Store, capability)
	n.Handle("POST "+storeclient.RestPath, s.answer(s.whileWell(s.keptSoFar)), auth.Store, capability)
	n.Handle("PUT "+storeclient.RestPath, s.answer(s.whileWell(withOwner(s.uploadRest))), auth.Store, capability)
	n.Handle("GET "+storeclient.ObjectPath, stripes.Wrap(http.HandlerFunc(s.download)), auth.Store, capability)
	n.Handle("POST "+storeclient.SuspectPath, s.answer(s.suspect), auth.Store, capability)
	n.Handle("PUT "+storeclient.SamplePath, stripes.Wrap(s.answer(s.whileWell(s.sample))), auth.Store, capability, store)
	n.Handle("POST "+storeclient.WayPath, &ways{directory: n.Directory}, auth.Store, capability)
	n.Handle("GET "+filePath, http.HandlerFunc(s.getFile), auth.Store, capability)
	n.Handle("PUT "+filePath, http.HandlerFunc(s.putFile), auth.Store, capability)
	n.Handle("PUT "+copyPath, stripes.Wrap(s.answer(s.whileWell(withOwner(s.acceptCopy)))), auth.Store, store)
	n.Handle("POST "+copyPath, s.answer(s.whileWell(withOwner(s.passCopy))), auth.Store, store)
	n.Handle("POST "+storeclient.HoldsPath, s.answer(s.whileWell(s.holds)), auth.Store, store)
	s.courier = courier.New(n, shelf{s}, s.peers, s.crossings)
	n.Handle("POST "+api.DeliverPath, s.answer(s.courier.Deliver), auth.Store, api.Role_ROLE_MATCHMAKER)
	n.Handle(content.Route, content.Handler(s.blocks), auth.Data, api.Role_ROLE_CACHE)
	n.Mux.HandleFunc("GET "+storeclient.ReadyPath, s.serveReady)
	n.SetStatus(s.status)
	s.addMetrics()
	checkpoints := checkpoint.NewOffsiteServer(n, filepath.Join(n.Dir, "checkpoints"), s.space)
	err = n.Serve(ctx, s.watchPeers, s.survey, s.repairBacklog, s.shedSurplus, s.sendStraysHome, s.watchDamage, s.scrub, s.followTombstones, s.probeDisk, s.readOnRequest, s.readForAiling, checkpoints.Run, s.tail.Run)
	if err == nil {
		s.seal()
	}
	return err
}

func (s *server) patience() time.Duration {
	return max(liveness.Patience(s.Directory().Lease()), s.cfg.LeastPatience)
}

func (s *server) draining() bool { return s.Directory().Node(s.Name).GetDraining() }

// generation is that of storeclient.Holding.
func (s *server) generation() string {
	return fmt.Sprintf("%s.%d", s.boot, s.disk.Rebuilds()+s.revivals.Load()+s.Displacements())
}

// holdings changes whenever the store may have lost a copy.
func (s *server) holdings() string {
	return fmt.Sprintf("%s.%d", s.boot, s.disk.Losses()+s.sheddings.Load())
}

func (s *server) status() *api.NodeStatus {
	if err := s.sick(); err != nil { // before the disk is measured, which may hang too
		return &api.NodeStatus{Problems: []string{err.Error()}}
	}
	usage, err := s.disk.Usage()
	lacking := s.backlog.counts()
	status := &api.NodeStatus{UsedBytes: usage.Bytes, FreeBytes: usage.Free, LargestDiskBytes: usage.LargestDisk, SingleCopies: uint64(lacking[secondCopy]), Holdings: s.holdings(), Delivers: true}
	if err != nil {
		status.Problems = []string{"cannot measure its disk: " + err.Error()}
	}
	status.Problems, status.FindsSlow = slices.Concat(status.Problems, s.disk.Problems(), s.vigilProblems(usage), s.tail.Problems()), s.racer.Paces.Outliers()
	if n := lacking[secondSite]; n > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf("holds %d outputs whose copies are all at one site", n))
	}
	if n := lacking[furtherCopy]; n > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf("holds %d outputs that have fewer than %d copies", n, placement.Of(s.Directory()).Copies))
	}
	if n := s.guests.countExiles(); n > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf("holds %d outputs that have no copy in their own region or at the centre, since the stores there are full or away", n))
	}
	if at := s.sparedAt.Load(); at != nil && time.Since(*at) < 2*s.Directory().Lease() && lacking[secondCopy]+lacking[secondSite]+lacking[furtherCopy] > 0 {
		status.Problems = append(status.Problems, "its repair waits, since the other stores keep the rest of their room for new outputs: add a store, or free space")
	}
	if d := s.damage.Load(); d != nil {
		status.SingleCopies += uint64(len(d.single))
		if len(d.lost) > 0 {
			status.Problems = append(status.Problems, d.problem())
		}
	}
	if v := s.surveyed.Load(); s.draining() && (v == nil || !v.draining) {
		status.SingleCopies = uint64(usage.Objects)
	}
	// Full stores stop every user, which an upload that does not fit must not do while a small one would.
	const smallOutput = 64 << 10
	r := s.refused.Load()
	waiting := r != nil && usage.Free < r.size && time.Since(r.at) < 10*s.patience() // a pilot keeps trying
	status.Full = usage.Free == 0 || usage.Free < smallOutput && waiting
	return status
}

func (s *server) addMetrics() {
	metrics := promauto.With(s.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Name: "tess_store_" + name + "_total", Help: help})
	}
	s.uploads = counter("uploads", "Objects received, from clients and other stores.")
	s.uploadedBytes = counter("uploaded_bytes", "Bytes of objects received.")
	s.sentBytes = counter("sent_bytes", "Bytes of objects that other stores have taken from this one.")
	s.repairs = counter("repairs", "Copies sent to restore redundancy.")
	s.shedCopies = counter("surplus_copies_dropped", "Copies deleted since other stores have enough.")
	s.asked = counter("repair_questions", "Times that another store was asked about an object.")
	s.scrubbedBytes = counter("scrubbed_bytes", "Bytes verified in the background.")
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "tess_store_losses_total", Help: "Bad copies dropped and indexes rebuilt."},
		func() float64 { return float64(s.disk.Losses()) })
	gauge := func(name, help string, value func() float64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tess_store_" + name, Help: help}, value)
	}
	gauge("used_bytes", "Bytes of objects held.", func() float64 { return float64(s.status().UsedBytes) })
	gauge("free_bytes", "Bytes that the store can still take.", func() float64 { return float64(s.status().FreeBytes) })
	gauge("single_copies", "Objects with no known second copy.", func() float64 { return float64(s.status().SingleCopies) })
}

// followTombstones is the only way in which a good object leaves the grid.
func (s *server) followTombstones(ctx context.Context) error {
	custody := api.NewCustodyClient(s.Control, dial.MatchmakerURL)
	for failures := 0; ctx.Err() == nil; {
		const hold = 30 * time.Second
		after := s.disk.LastTombstone()
		req := &api.TombstonesRequest{After: after}
		if s.caughtUp.Load() {
			req.HoldS = hold.Seconds()
		}
		resp, err := custody.Tombstones(dial.WithPatience(ctx, 2*hold), req)
		if err == nil {
			if err = s.disk.ApplyTombstones(resp.GetPrefixes(), after, resp.GetLast()); err != nil {
				s.Log.Error("cannot apply tombstones", "error", err)
			} else if len(resp.GetPrefixes()) == 0 {
				s.caughtUp.Store(true)
			} else if slices.ContainsFunc(resp.GetPrefixes(), func(t string) bool { return strings.HasPrefix(t, api.Revival) }) {
				s.revivals.Add(1)
			}
		}
		failures++
		if err == nil {
			failures = 0
		} else {
			_ = dial.Pause(ctx, failures, s.patience()) // the loop checks ctx
		}
	}
	return nil
}
