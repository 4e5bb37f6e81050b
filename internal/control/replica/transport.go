package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/platform/liveness"
)

// Messages go one way, as length-prefixed envelopes in the body of a long POST.
const (
	messagesPath = Path + "v1/messages"

	// streamLife bounds how long a stream outlives the token that opened it.
	streamLife = time.Minute

	// stallTimeouts is how many election timeouts a transfer may make no progress for.
	stallTimeouts = 20
)

// A route names a stream. Entries have their own, so that heartbeats and votes
// never wait behind them.
type route struct {
	address string
	bulk    bool
}

type link struct {
	route
	queue chan *core.Envelope
}

// send queues a message, or drops it if the peer is not keeping up. Raft repeats
// what matters, and bounds the bytes in flight. The caller holds mu.
func (r *Replica) send(o core.Outgoing) {
	if o.SnapshotFor != 0 {
		r.startSnapshot(o)
		return
	}
	l := r.links[route{o.Address, o.Bulk}]
	if l == nil {
		l = &link{route{o.Address, o.Bulk}, make(chan *core.Envelope, 2048)}
		r.links[l.route] = l
		r.users.Go(func() { r.serveLink(l) })
	}
	select {
	case l.queue <- o.Envelope:
	default:
	}
}

func (r *Replica) serveLink(l *link) {
	client := r.cfg.Client
	if l.bulk {
		client = r.cfg.Entries
	}
	for {
		select {
		case <-r.running.Done():
			return
		case first := <-l.queue:
			err := r.post(r.running, client, l.address, messagesPath, func(ctx context.Context, w io.Writer) error { return l.stream(ctx, first, w) })
			if err == nil {
				continue
			}
			for len(l.queue) > 0 {
				<-l.queue
			}
			r.cfg.Logger.Debug("cannot reach a matchmaker", "address", l.address, "error", err)
			r.do(func() {
				if errors.Is(err, syscall.ECONNREFUSED) {
					r.core.Refused(l.address)
				}
				r.core.Unreachable(l.address)
			})
		}
		select {
		case <-r.running.Done():
		case <-time.After(r.cfg.ElectionTimeout / core.ElectionTicks):
		}
	}
}

func (l *link) stream(ctx context.Context, env *core.Envelope, w io.Writer) error {
	out, expired := bufio.NewWriterSize(w, 64<<10), time.After(streamLife)
	for {
		if _, err := protodelim.MarshalTo(out, env); err != nil {
			return err
		}
		if len(l.queue) == 0 {
			if err := out.Flush(); err != nil {
				return err
			}
		}
		select {
		case env = <-l.queue:
		case <-expired:
			return out.Flush()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// post streams what body writes to a peer, and waits for the peer to have read it all.
func (r *Replica) post(ctx context.Context, client *http.Client, address, path string, body func(context.Context, io.Writer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source, sink := io.Pipe()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, source)
	if err != nil {
		return err
	}
	answer := make(chan error, 1)
	go func() {
		answer <- roundTrip(client, req)
		source.Close()
		cancel()
	}()
	stall := r.watchForStall(cancel, 0)
	defer stall.Stop() //nolint:errcheck // the request's own error will do
	stall.Pause()
	err = body(ctx, watchedWriter{sink, stall})
	sink.CloseWithError(err)
	if path == messagesPath {
		stall.Resume()
	}
	return errors.Join(<-answer, err)
}

func roundTrip(client *http.Client, req *http.Request) error {
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusNoContent {
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<10))
		return fmt.Errorf("%s: %s", resp.Status, reason)
	}
	return nil
}

// watchForStall calls cancel when a transfer, which may be idle for quiet, has made no progress for too long.
func (r *Replica) watchForStall(cancel func(), quiet time.Duration) *liveness.Watchdog {
	return liveness.Watch(func(error) { cancel() }, liveness.Limit{After: quiet + stallTimeouts*r.cfg.ElectionTimeout, Err: liveness.ErrSilent})
}

// A watchedWriter counts only the time within a write as silence.
type watchedWriter struct {
	w     io.Writer
	stall *liveness.Watchdog
}

func (w watchedWriter) Write(p []byte) (written int, err error) {
	defer w.stall.Pause()
	for written < len(p) && err == nil {
		w.stall.Resume()
		var n int
		n, err = w.w.Write(p[written:min(len(p), written+64<<10)])
		written += n
	}
	return written, err
}
