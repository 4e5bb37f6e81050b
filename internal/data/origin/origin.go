// Package origin is the server in front of an archive.
//
// Each file is read through once, by day if there is time. The origin checks the catalogue's size and adler32,
// has the file's hash logged, and keeps its tree, as does a second origin. After that it reads only what is asked for,
// and proves every block against the tree before the block leaves. So an archive that changes or lies can fail a read but cannot falsify one.
package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/data/origin/rucio"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

// Config is an origin's own settings.
type Config struct {
	Archive   archive.Archive
	Folder    string           // the archive's, if it is one
	AccessLog string           // a file to which a JSON line is appended for each run of blocks sent; empty for none
	SpoolSize int64            // bytes of disk for copies of files that were read whole; 0 for none, or DefaultSpool
	Rucio     *rucio.Catalogue // nil for none
	HashAhead bool             // its files may be read for their trees before a job needs them
	HashRate  float64          // the most bytes of such files in a second, on average; 0 for no limit
}

type server struct {
	*node.Node
	archive   archive.Archive
	rucio     *rucio.Catalogue
	hashAhead bool
	hashRate  float64
	trees     *trees
	egress    *rate.Limiter
	booking   sync.Mutex // so that a wait is known with the limit that gave it
	accessLog *content.AccessLog
	sentBytes *prometheus.CounterVec
}

// Run serves as an origin until ctx ends.
func Run(ctx context.Context, n *node.Node, cfg Config) (err error) {
	s := &server{Node: n, archive: cfg.Archive, rucio: cfg.Rucio, hashAhead: cfg.HashAhead, hashRate: cfg.HashRate, egress: rate.NewLimiter(rate.Inf, content.WideSize)}
	if s.accessLog, err = content.OpenAccessLog(cfg.AccessLog, n.Log); err != nil {
		return err
	}
	defer s.accessLog.Close()
	hashing, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.trees, err = openTrees(hashing, n, cfg); err != nil {
		return err
	}
	s.sentBytes = promauto.With(n.Metrics).NewCounterVec(
		prometheus.CounterOpts{Name: "tess_origin_sent_bytes_total", Help: "File bytes sent to each region's caches."}, []string{"region"})
	n.Listener = content.Gather(n.Listener)
	n.Handle(content.Route, content.Handler(s.blocks), auth.Data, api.Role_ROLE_CACHE)
	path, listing := api.NewArchiveHandler(s, connect.WithReadMaxBytes(64<<20))
	n.Handle(path, listing, auth.Data, api.Role_ROLE_MATCHMAKER)
	path, lending := api.NewTreesHandler(s, connect.WithReadMaxBytes(64<<20))
	n.Handle(path, lending, auth.Data, api.Role_ROLE_MATCHMAKER, api.Role_ROLE_ORIGIN)
	n.Handle(treeRoute, http.HandlerFunc(s.serveTree), auth.Data, api.Role_ROLE_ORIGIN)
	defer s.trees.peers.client.CloseIdleConnections()
	own, archived := &mount{dir: n.Dir}, &mount{dir: cfg.Folder}
	for _, m := range []*mount{own, archived} {
		if m.dir != "" {
			go watch(hashing, m, node.StatusInterval(n.Directory()), liveness.Statfs(m.dir, reportSilence))
		}
	}
	n.SetStatus(func() *api.NodeStatus {
		return &api.NodeStatus{Problems: slices.Concat(own.problems(), archived.problems(), s.trees.trouble.problems()), Recalling: uint32(s.trees.tape.Recalling())}
	})
	keepRoster := func(ctx context.Context) error {
		return archive.KeepRoster(ctx, s.archive, func() time.Duration { return n.Directory().Lease() })
	}
	return n.Serve(ctx, s.followEgressCap, keepRoster, s.sweep, s.trees.preparing.turns.follow, func(running context.Context) error {
		s.trees.tape.Run(running, s.trees.trouble.noteOfTape)
		<-running.Done()
		cancel() // hashing outlives the request that began it, but not the server
		return nil
	})
}

// egressCap is 0 if there is none.
func (s *server) egressCap() float64 {
	for _, o := range s.Directory().GetLayout().GetOrigins() {
		if o.GetName() == s.Name {
			return o.GetEgressBytesPerS()
		}
	}
	return 0
}

func (s *server) pace(ctx context.Context, bytes int) error {
	s.booking.Lock()
	booked, turn := s.egress.Limit(), s.egress.ReserveN(time.Now(), bytes)
	s.booking.Unlock()
	err := content.Cap{BytesPerS: s.egressCap, Changed: s.Changed}.Wait(ctx, turn.Delay(), float64(booked))
	if err != nil {
		turn.Cancel()
	}
	return err
}

func (s *server) followEgressCap(ctx context.Context) error {
	for {
		changed, limit := s.Changed(), rate.Inf
		if bytesPerS := s.egressCap(); bytesPerS > 0 {
			limit = rate.Limit(bytesPerS)
			// Timers are coarse, so a fast link needs many blocks for each wait.
			s.egress.SetBurst(max(content.WideSize, int(limit/50)))
		}
		s.booking.Lock()
		s.egress.SetLimit(limit)
		s.booking.Unlock()
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}

func (s *server) blocks(ctx context.Context, req content.Request, out *content.Sender) error {
	file, err := content.Entry(req)
	if err != nil {
		return err
	}
	if s.rucio != nil && !s.trees.isNamedBy(file) {
		file.Path = cmp.Or(s.trees.vouch(file).GetPath(), file.GetPath())
	}
	if !isOwn(file) {
		return fmt.Errorf("%q is not a file of origin %s: %w", file.GetPath(), s.Name, content.ErrUnavailable)
	}
	tree, closer, err := s.trees.open(ctx, file, req, out)
	if err != nil {
		return err
	}
	defer closer.Close()
	if req.Count == 0 {
		return out.Begin(tree.File)
	}
	turns := &s.trees.preparing.turns
	answered := turns.count(&turns.ranges)
	lateness := newLateness(max(s.trees.preparing.rangePatience(), stallAfter), out)
	came := func(int) {}
	if !req.MayDelay { // or it would be told to come back
		came = lateness.wait()
	}
	data, err := s.trees.openRange(ctx, file, req, tree)
	came(0)
	answered()
	if err != nil {
		return err
	}
	defer data.Close()
	out.Pace = func(bytes int) error { return s.pace(ctx, bytes) }
	err = out.Send(tree, readerFunc(func(p []byte) (int, error) {
		defer turns.count(&turns.ranges)()
		came := lateness.wait()
		n, err := data.Read(p)
		if came(n); err != nil && n == 0 {
			s.trees.spool.drop(key(file)) // in case that is what failed
		}
		return n, err
	}))
	region := auth.Caller(ctx).GetRegion()
	s.sentBytes.WithLabelValues(region).Add(float64(out.Sent()))
	s.accessLog.Record(region, file.GetPath(), req.First*content.BlockSize, out.Sent())
	if errors.Is(err, content.ErrCorrupt) {
		s.trees.suspect(file, tree)
		return fmt.Errorf("%q did not match its tree, and will be checked again: %s", file.GetPath(), err.Error())
	}
	return err
}

// isOwn reports whether an entry can be of a file in an archive.
func isOwn(file *api.File) bool {
	name, _ := archive.Clean(file.GetPath())
	return name == file.GetPath() && name != "" && file.GetObject() == ""
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
