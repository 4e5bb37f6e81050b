package replica

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/replica/core"
)

// A snapshot is one envelope followed by the state, or by its rest if the envelope has an offset. A GET says how much has arrived.
const snapshotPath = Path + "v1/snapshot"

var errArriving = errors.New("another snapshot is arriving")

// startSnapshot ends any earlier transfer to the same address, which was for a process that has gone. The caller holds mu.
func (r *Replica) startSnapshot(o core.Outgoing) {
	if cancel := r.snapshots[o.Address]; cancel != nil {
		cancel()
	}
	ctx, cancel := context.WithCancel(r.running)
	r.snapshots[o.Address] = cancel
	r.users.Go(func() {
		defer cancel()
		err := r.SendState(ctx, o.Address, func(uint64, uint64) (Receiver, error) { return peerReceiver{r, o, rand.Uint64() | 1}, nil })
		if err != nil {
			r.cfg.Logger.Warn("could not send a snapshot", "address", o.Address, "error", err)
		}
		r.do(func() { r.core.SnapshotSent(o.SnapshotFor, err == nil) })
	})
}

// A peerReceiver is another member.
type peerReceiver struct {
	r  *Replica
	o  core.Outgoing
	id uint64
}

func (p peerReceiver) Send(ctx context.Context, offset int64, state io.Reader) error {
	env := proto.CloneOf(p.o.Envelope)
	env.Transfer, env.Offset = p.id, offset
	return p.r.post(ctx, p.r.cfg.Snapshots, p.o.Address, snapshotPath, func(_ context.Context, w io.Writer) error {
		if _, err := protodelim.MarshalTo(w, env); err != nil {
			return err
		}
		_, err := io.Copy(w, state)
		return err
	})
}

func (p peerReceiver) Received(ctx context.Context) (offset int64, err error) {
	if !p.r.Status().Leading {
		return 0, nil
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://%s%s/%d", p.o.Address, snapshotPath, p.id), nil)
	if err != nil {
		return 0, err
	}
	resp, err := p.r.cfg.Client.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
		_, err = fmt.Fscan(resp.Body, &offset)
	case http.StatusNotFound: // also from release 0.8
	default:
		err = errors.New(resp.Status)
	}
	return offset, err
}

// An arrival is a snapshot that is being staged. It outlives the calls that bring it.
type arrival struct {
	id     uint64
	offset int64
	sink   *io.PipeWriter
	idle   *time.Timer
	done   chan struct{}
	err    error
}

// end waits for the staging, which fails with cause if it is unfinished.
func (a *arrival) end(cause error) error {
	a.idle.Stop()
	a.sink.CloseWithError(cause)
	<-a.done
	return a.err
}

func (r *Replica) serveReceived(w http.ResponseWriter, req *http.Request) {
	if !r.receiving.TryLock() {
		http.Error(w, errArriving.Error(), http.StatusServiceUnavailable)
		return
	}
	defer r.receiving.Unlock()
	if a := r.arrival; a != nil && req.PathValue("id") == strconv.FormatUint(a.id, 10) {
		fmt.Fprintln(w, a.offset)
	} else {
		http.NotFound(w, req)
	}
}

func (r *Replica) receiveSnapshot(in *bufio.Reader) error {
	if !r.receiving.TryLock() {
		return errArriving
	}
	defer r.receiving.Unlock()
	env, err := readEnvelope(in)
	if err != nil {
		return err
	}
	a := r.arrival
	if env.Offset == 0 {
		if a != nil {
			_ = a.end(errArriving) // it has been logged
		}
		a = r.beginArrival(env)
	}
	if a == nil || a.id != env.Transfer || a.offset != env.Offset {
		return errors.New("the beginning of this snapshot has not arrived")
	}
	r.arrival = a
	a.idle.Stop()
	n, err := io.Copy(a.sink, in)
	a.offset += n
	if err != nil && !errors.Is(err, io.ErrClosedPipe) {
		a.idle.Reset(ResumeWithin)
		return err
	}
	r.arrival = nil
	return a.end(nil)
}

// beginArrival returns nil if the member has stopped.
func (r *Replica) beginArrival(env *core.Envelope) *arrival {
	if !r.enter() {
		return nil
	}
	source, sink := io.Pipe()
	abandon := func() { sink.CloseWithError(errors.New("the transfer was not resumed")) }
	a := &arrival{id: env.Transfer, sink: sink, idle: time.AfterFunc(ResumeWithin, abandon), done: make(chan struct{})}
	go func() {
		defer r.users.Done()
		defer close(a.done)
		defer context.AfterFunc(r.running, abandon)()
		a.err = r.stage(env, source)
	}()
	return a
}

func (r *Replica) stage(env *core.Envelope, source io.ReadCloser) error {
	state, err := r.disk.Stage(source)
	if err = cmp.Or(err, source.Close()); err != nil {
		r.cfg.Logger.Warn("could not receive a snapshot", "from", env.Name, "error", err)
		return errors.Join(err, r.disk.Discard())
	}
	accepted, installed := false, make(chan struct{})
	r.do(func() { accepted, r.installed = r.core.ReceiveSnapshot(env, state), installed })
	if accepted {
		select {
		case <-installed:
		case <-r.Done():
			return ErrStopped // the files may be in use; the next start discards them
		}
	}
	return r.disk.Discard()
}
