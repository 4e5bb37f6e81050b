package job

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
	"example.org/tess/internal/site/trace"
)

// A stallingSource holds every read up until it is released.
type stallingSource struct {
	stream.Source
	asked, released chan struct{}
	once            sync.Once
}

func (s *stallingSource) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	s.once.Do(func() { close(s.asked) })
	select {
	case <-s.released:
	case <-ctx.Done():
	}
	return s.Source.Copy(ctx, w, in, offset, length)
}

func TestAStallSpoilsARunWhoseReaderOutlivesItsDeadline(t *testing.T) {
	source := &stallingSource{asked: make(chan struct{}), released: make(chan struct{})}
	m := newTracingMachine(t, func(_ *sandbox.Config, cfg *Config) { source.Source, cfg.Source = cfg.Source, source })
	if err := m.runner.cfg.Sandboxes.Fuse(); err != nil {
		t.Skip(err)
	}
	b := shell(`trap '' PIPE; { text=$(cat $1); echo $text; } | { `+pause+`exec sh -c 'kill $$'; }`, "{input}")
	b.Inputs = []*api.Input{m.input("a", "A")}
	b.Program.SetStreaming(api.StreamAs_STREAM_AS_FILE)
	m.runDisturbed(b, Options{}, func(a *Attempt) {
		<-source.asked
		time.Sleep(time.Second) // at least as long as a stall must be
		go func() {
			defer close(source.released)
			for a.box.Counts()[trace.Ended] == 0 && t.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}()
	}).ends(machineAtFault, stream.ErrGaveUp.Error())
}
