package tail

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/pebbleio"
)

// Folder is where a store keeps the tail.
const Folder = "tail"

// RebaseSilence keeps a leader that has frozen halfway through a state from keeping its successor's out.
const RebaseSilence = 30 * time.Second

// A Server answers the Tail service.
type Server struct {
	node  *node.Node
	files vfs.FS
	dir   string

	// These are locks that a caller can give up on, or calls would pile up behind a disk that hangs.
	using, receiving chan struct{}

	disk      *Disk // nil until it is needed, and after an error
	headroom  atomic.Int64
	damagedAt atomic.Pointer[time.Time]
	calls     calls
}

// Mount adds the service to a store, which must also call Run.
func Mount(n *node.Node) *Server {
	s := &Server{node: n, files: pebbleio.Through(n.Folder), dir: filepath.Join(n.Dir, Folder), using: make(chan struct{}, 1), receiving: make(chan struct{}, 1)}
	path, h := api.NewTailHandler(s, connect.WithReadMaxBytes(MaxMessage), connect.WithCompressMinBytes(MaxMessage))
	n.Handle(path, h, auth.Store, api.Role_ROLE_MATCHMAKER)
	n.Handle(api.TailRebaseProcedure, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = io.NopCloser(node.Unstalled(w, r, RebaseSilence))
		h.ServeHTTP(w, r)
	}), auth.Store, api.Role_ROLE_MATCHMAKER)
	for _, procedure := range []string{api.TailLookProcedure, api.TailFetchProcedure} {
		n.Mux.Handle(procedure, n.WithPass(h))
	}
	return s
}

// Headroom is how much of the disk the store must leave free. A grid whose stores cannot keep the log could not even be told to remove outputs.
func (s *Server) Headroom() int64 { return s.headroom.Load() }

func lock(ctx context.Context, l chan struct{}) (unlock func(), err error) {
	select {
	case l <- struct{}{}:
		return func() { <-l }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Server) use(ctx context.Context, fn func(*Disk) error) error {
	unlock, err := lock(ctx, s.using)
	if err != nil {
		return err
	}
	defer unlock()
	if s.disk == nil {
		disk, err := Open(s.files, s.dir)
		if err != nil {
			return err
		}
		s.disk = disk
	}
	err = fn(s.disk)
	s.headroom.Store(s.disk.Headroom())
	if err != nil && !Refused(err) {
		s.disk.Close()
		s.disk = nil
	}
	return err
}

func (s *Server) describe(standing *api.TailStanding) *api.TailStanding {
	d := s.node.Directory()
	standing.Name, standing.Directory = s.node.Name, &api.Directory{Epoch: d.GetEpoch(), Nodes: append(d.Servers(api.Role_ROLE_STORE, ""), d.Servers(api.Role_ROLE_MATCHMAKER, "")...)}
	return standing
}

// Look implements api.TailHandler.
func (s *Server) Look(ctx context.Context, req *api.TailRequest) (standing *api.TailStanding, err error) {
	led := req.GetSettle() && s.calls.settle(ctx)
	err = s.use(ctx, func(d *Disk) error {
		standing = s.describe(d.Standing())
		standing.Led, standing.NowMs = led, time.Now().UnixMilli()
		if req.GetDenials() {
			standing.Denials = s.node.Denials()
		}
		return nil
	})
	return standing, err
}

// read drops what it finds damaged, so that the leader sends it again.
func (s *Server) read(ctx context.Context, give func(*api.TailPart) error) (err error) {
	var r *Reading
	if err := s.use(ctx, func(d *Disk) error { r, err = d.Read(); return err }); err != nil {
		return err
	}
	defer r.Close()
	if err = give(&api.TailPart{Standing: s.describe(r.Standing())}); err == nil {
		err = r.Each(give)
	}
	if errors.Is(err, errDamaged) {
		s.node.Log.Error("this store's copy of the matchmakers' log is damaged, and is dropped; check its disk")
		defer s.calls.hangUp() // so that the leader counts on it no longer
		return errors.Join(err, s.use(ctx, func(d *Disk) error { d.Drop(r.Standing().Base); return nil }))
	}
	return err
}

// Fetch implements api.TailHandler.
func (s *Server) Fetch(ctx context.Context, _ *api.TailRequest, out *connect.ServerStream[api.TailPart]) error {
	return s.read(ctx, out.Send)
}

// Follow implements api.TailHandler. What arrives during one sync shares the next.
func (s *Server) Follow(ctx context.Context, stream *connect.BidiStream[api.TailAppend, api.TailAck]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, end := s.calls.begin(cancel)
	defer end()
	arrived := make(chan *api.TailAppend, 64)
	go func() {
		defer cancel()
		for {
			m, err := stream.Receive() // which fails once the handler has returned
			if err != nil {
				return
			}
			select {
			case arrived <- m:
			case <-ctx.Done():
				return
			}
		}
	}()
	for appends := uint64(0); ; {
		var batch []*api.TailAppend
		select {
		case m := <-arrived:
			batch = append(batch, m)
		case <-ctx.Done():
			return ctx.Err()
		}
		for range len(arrived) {
			batch = append(batch, <-arrived)
		}
		call.hear()
		var ack *api.TailAck
		err := s.use(ctx, func(d *Disk) (err error) {
			if ctx.Err() != nil {
				return errFenced
			}
			if ack, err = d.Append(batch...); err != nil {
				return err
			}
			if at := *call.heard.Load(); batch[len(batch)-1].Committed != nil && call.works(at) {
				d.Led(at.UnixMilli())
			}
			disk, err := s.files.GetDiskUsage(s.dir)
			d.Weigh(ack, int64(disk.AvailBytes), int64(disk.TotalBytes))
			return err
		})
		if err != nil {
			return err
		}
		appends += ack.Appends
		ack.Appends = appends
		if err := stream.Send(ack); err != nil {
			return err
		}
	}
}

// Received implements api.TailHandler.
func (s *Server) Received(ctx context.Context, head *api.TailStanding) (*api.TailPart, error) {
	unlock, err := lock(ctx, s.receiving)
	if err != nil {
		return nil, err
	}
	defer unlock()
	pieces, _ := Received(s.files, s.dir, head)
	return &api.TailPart{Skip: pieces}, nil
}

// dropAbandoned frees the room of a state whose leader has given it up.
func (s *Server) dropAbandoned(ctx context.Context) {
	const abandonedAfter = 10 * time.Minute
	path := filepath.Join(s.dir, incoming)
	if unlock, err := lock(ctx, s.receiving); err == nil {
		defer unlock()
		if info, err := s.files.Stat(path); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = s.files.Remove(path) // the next state replaces it otherwise
		}
	}
}

// Rebase implements api.TailHandler.
func (s *Server) Rebase(ctx context.Context, in *connect.ClientStream[api.TailPart]) (*api.TailAck, error) {
	unlock, err := lock(ctx, s.receiving)
	if err != nil {
		return nil, err
	}
	defer unlock()
	head, err := Receive(s.files, s.dir, func() (*api.TailPart, error) {
		if !in.Receive() {
			return nil, cmp.Or(in.Err(), io.ErrUnexpectedEOF)
		}
		return in.Msg(), nil
	})
	if err != nil {
		return nil, err
	}
	return new(api.TailAck), s.use(ctx, func(d *Disk) error { return d.Rebase(head) })
}

// Verify returns nil once all that is kept has been read, and is whole or is no longer counted.
func (s *Server) Verify(ctx context.Context) error {
	err := s.read(ctx, func(*api.TailPart) error { return ctx.Err() })
	if errors.Is(err, errDamaged) {
		s.damagedAt.Store(new(time.Now()))
		return nil
	}
	return err
}

// Problems names damage for as long as the leader may need to notice that this store has dropped its log.
func (s *Server) Problems() []string {
	if at := s.damagedAt.Load(); at == nil || time.Since(*at) > SettleTime {
		return nil
	}
	return []string{"its copy of the matchmakers' log was damaged, and is being replaced: check its disk"}
}

// Run reads all that is kept, at once and then from time to time, until ctx ends. A restore must not be the first to find damage.
func (s *Server) Run(ctx context.Context) error {
	const leases, idle = 10, 100
	for {
		began := time.Now()
		if err := s.Verify(ctx); err != nil && ctx.Err() == nil {
			s.node.Log.Warn("could not read this store's copy of the matchmakers' log", "error", err)
		}
		pause := max(leases*s.node.Directory().Lease(), idle*time.Since(began))
		s.dropAbandoned(ctx)
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil
		}
	}
}
