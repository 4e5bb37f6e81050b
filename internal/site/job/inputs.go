package job

import (
	"context"
	"io"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// stagers is how many inputs of a job are fetched at once.
const stagers = 4

// inputs gives a program its data, as URLs or as files. Files are fetched in
// order, behind the steps that run meanwhile, and removed after their last step.
type inputs struct {
	a       *Attempt
	session *stream.Session // nil unless streamed
	bytes   int64           // of local disk set aside for them

	staged   []staged
	needed   int // inputs below it are gone
	cancel   context.CancelFunc
	fetching sync.WaitGroup
}

type staged struct {
	done  chan struct{}
	stamp stamp
	err   error
}

func (a *Attempt) openInputs(ctx context.Context) (*inputs, error) {
	in, all := &inputs{a: a}, a.b.GetInputs()
	if len(all) == 0 {
		return in, nil
	}
	if a.b.GetProgram().GetStream() {
		var err error
		in.session, err = a.runner.streams.Open(all, int(a.b.GetPiece().GetFirstInput()), a.meter)
		return in, err
	}
	in.staged = make([]staged, len(all))
	for i := range all {
		in.bytes += all[i].GetFile().GetSize()
		in.staged[i].done = make(chan struct{})
	}
	in.needed = len(all)
	if end, _ := a.span.limit(); a.next() < end {
		in.needed, _ = a.plan.inputs(a.next())
	}
	ctx, in.cancel = context.WithCancel(ctx)
	var next atomic.Int64
	next.Store(int64(in.needed))
	for range min(stagers, len(all)-in.needed) {
		in.fetching.Go(func() {
			for i := int(next.Add(1) - 1); i < len(all); i = int(next.Add(1) - 1) {
				if in.staged[i].err = ctx.Err(); in.staged[i].err == nil {
					in.staged[i].stamp, in.staged[i].err = in.fetch(ctx, i)
				}
				close(in.staged[i].done)
			}
		})
	}
	return in, nil
}

// path gives each input a folder of its own, since two may have one name. It is numbered as in the whole job.
func (in *inputs) path(i int) string {
	return filepath.Join(in.a.cell.Inputs(), strconv.Itoa(int(in.a.b.GetPiece().GetFirstInput())+i), path.Base("/"+in.a.b.GetInputs()[i].GetFile().GetPath()))
}

// name is what the program gets for the i-th input.
func (in *inputs) name(i int) string {
	if in.session != nil {
		return in.session.URL(i)
	}
	return in.a.cell.Inside(in.path(i))
}

func (in *inputs) fetch(ctx context.Context, i int) (stamp, error) {
	if err := sandbox.MkdirAll(filepath.Dir(in.path(i))); err != nil {
		return stamp{}, err
	}
	input := in.a.b.GetInputs()[i]
	return download(in.path(i), func(w io.Writer) error { return in.a.meter.copy(ctx, w, input, 0, input.GetFile().GetSize()) })
}

// stamps are those of a step's files, once await has returned.
func (in *inputs) stamps(step int) (stamps []stamp) {
	if in.staged != nil {
		from, to := in.a.plan.inputs(step)
		for _, s := range in.staged[from:to] {
			stamps = append(stamps, s.stamp)
		}
	}
	return stamps
}

// await returns when a step's inputs are there.
func (in *inputs) await(ctx context.Context, step int) error {
	if in.staged == nil {
		return nil
	}
	from, to := in.a.plan.inputs(step)
	for ; in.needed < from; in.needed++ {
		if err := os.RemoveAll(filepath.Dir(in.path(in.needed))); err != nil {
			return err
		}
	}
	for i := from; i < to; i++ {
		select {
		case <-in.staged[i].done:
			if in.staged[i].err == nil {
				continue
			}
		default:
		}
		return in.a.waitFor(ctx, func(ctx context.Context) error { return in.awaitRange(ctx, i, to) })
	}
	return nil
}

func (in *inputs) awaitRange(ctx context.Context, from, to int) error {
	for i := from; i < to; i++ {
		select {
		case <-in.staged[i].done:
			if err := in.staged[i].err; err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// begin lets one run of the program read. See stream.Session.Begin.
func (in *inputs) begin(failed func(error)) (end func()) {
	if in.session == nil {
		return func() {}
	}
	return in.session.Begin(failed)
}

func (in *inputs) close() {
	if in.session != nil {
		in.session.Close()
	}
	if in.cancel != nil {
		in.cancel()
		in.fetching.Wait()
	}
}
