package replica

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"example.org/tess/internal/control/replica/core"
)

// Handler serves other members. Mount it at Path, for matchmakers only.
func (r *Replica) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+messagesPath, r.receiver(r.receiveMessages, streamLife))
	mux.Handle("POST "+snapshotPath, r.receiver(r.receiveSnapshot, 0))
	mux.HandleFunc("GET "+snapshotPath+"/{id}", r.serveReceived)
	mux.HandleFunc("GET "+sparePath, r.serveSpare)
	mux.HandleFunc(Path, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this matchmaker speaks version 1 of the replication protocol", http.StatusNotFound)
	})
	return mux
}

// receiver gives receive a request's body, which may be idle for quiet before it counts as stalled.
func (r *Replica) receiver(receive func(*bufio.Reader) error, quiet time.Duration) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		control, interrupted := http.NewResponseController(w), make(chan struct{}, 1)
		interrupt := func() {
			_ = control.SetReadDeadline(time.Now()) // without deadlines, the read ends with its connection
			interrupted <- struct{}{}
		}
		ctx, cancel := context.WithCancel(r.running)
		defer cancel()
		unhook := context.AfterFunc(ctx, interrupt)
		stall := r.watchForStall(cancel, quiet)
		defer stall.Stop() //nolint:errcheck // the read's own error will do
		err := receive(bufio.NewReaderSize(stall.Reader(req.Body), 64<<10))
		if !unhook() {
			<-interrupted // w must not be touched after we return
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	})
}

func readEnvelope(in *bufio.Reader) (*core.Envelope, error) {
	env := &core.Envelope{}
	return env, protodelim.UnmarshalOptions{MaxSize: 2 * MaxCommand}.UnmarshalFrom(in, env)
}

func (r *Replica) receiveMessages(in *bufio.Reader) error {
	for {
		env, err := readEnvelope(in)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case !r.do(func() { r.core.Receive(env) }):
			return ErrStopped
		}
	}
}
