package job

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

const (
	// stagers is how many inputs of a job are fetched at once.
	stagers = 4
	// Once a step has its inputs the next one is fetched, and another if both are small. More would be wasted when steps are given up.
	aheadFiles = 2
	aheadBytes = 256 << 20
)

// inputs gives a program its data, as URLs or as files. Files are fetched in
// order, behind the steps that run meanwhile, and removed after their last step.
type inputs struct {
	a       *Attempt
	session *stream.Session // nil unless streamed
	reading *reads          // nil unless a program may read from it
	bytes   int64           // of local disk set aside for them

	staged   []staged
	needed   int      // inputs below it are gone
	ordered  int      // and those below this have been sent to orders
	again    bool     // the next step reads the same ones as this, so they stay, and may be read again while it runs
	orders   chan int // has room for all
	cancel   context.CancelFunc
	fetching sync.WaitGroup
}

type staged struct {
	done  chan struct{} // closed when file and err are set
	file  *sharedFile
	err   error
	stamp stamp // of its link in the sandbox, once that is made
}

// openInputs starts fetching what the next step reads. It needs no sandbox.
func (a *Attempt) openInputs(ctx context.Context) (*inputs, error) {
	in, all := &inputs{a: a}, a.b.GetInputs()
	if len(all) == 0 {
		return in, nil
	}
	for _, input := range all { // a program reads nothing of an empty file, so no read would check it
		if input.GetFile().UncheckedEmpty() {
			if err := a.meter.copy(ctx, io.Discard, input, 0, 0); err != nil {
				return in, err
			}
		}
	}
	if a.b.GetProgram().GetStream() {
		var err error
		in.session, err = a.runner.streams.Open(all, int(a.b.GetPiece().GetFirstInput()), a.meter)
		return in, err
	}
	in.staged, in.orders = make([]staged, len(all)), make(chan int, len(all))
	for i := range all {
		in.bytes += in.size(i)
		in.staged[i].done = make(chan struct{})
	}
	ctx, in.cancel = context.WithCancel(ctx)
	for range min(stagers, len(all)) {
		in.fetching.Go(func() { in.fetchInOrder(ctx) })
	}
	if end, _ := a.span.limit(); a.next() < end {
		from, to := a.plan.inputs(a.next())
		in.needed, in.ordered = from, from
		in.order(to)
	}
	return in, nil
}

func (in *inputs) size(i int) int64 { return in.a.b.GetInputs()[i].GetFile().GetSize() }

// path gives each input a folder of its own, since two may have one name. It is numbered as in the whole job.
// A program that stays up sees several jobs' inputs, and may take two of one path for one file.
func (in *inputs) path(i int) string {
	folder := strconv.Itoa(int(in.a.b.GetPiece().GetFirstInput()) + i)
	if in.a.staysUp() {
		folder = fmt.Sprint(in.a.b.GetId().GetJob(), ".", folder)
	}
	return filepath.Join(in.a.box.Inputs(), folder, path.Base("/"+in.a.b.GetInputs()[i].GetFile().GetPath()))
}

// name is what the program gets for the i-th input.
func (in *inputs) name(i int) string {
	if in.session != nil {
		return in.session.URL(i)
	}
	return in.a.box.Inside(in.path(i))
}

func (in *inputs) fetchInOrder(ctx context.Context) {
	for i := range in.orders {
		s := &in.staged[i]
		if s.err = ctx.Err(); s.err == nil {
			s.file, s.err = in.fetch(ctx, i)
		}
		close(s.done)
	}
}

// fetch returns a file to release, even with an error.
func (in *inputs) fetch(ctx context.Context, i int) (*sharedFile, error) {
	a, input := in.a, in.a.b.GetInputs()[i]
	var owner *Attempt
	if a.runner.cfg.Sandboxes.Isolation() != nil { // its program could write to the copy
		owner = a
	}
	f, fetches := a.runner.files.hold(input.GetFile(), owner, func(ctx context.Context, w io.Writer, offset, length int64) error {
		return a.meter.copy(ctx, w, input, offset, length)
	})
	select {
	case <-f.done:
	case <-ctx.Done():
		return f, ctx.Err()
	}
	if f.err == nil && !fetches {
		a.meter.noteRead(in.size(i))
	}
	return f, f.err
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

// check fails if a file that is in the sandbox has changed on this machine.
func (in *inputs) check() error {
	files, now := in.shown(), time.Now()
	err := checkShared(files, func(g *guard) error { return g.check(0) })
	if err != nil || in.again { // see rereadLater
		return err
	}
	return checkShared(files, func(g *guard) error { return g.readSince(now) })
}

// rereadLater is the attempt's, for the files whose bytes check leaves unread. There need be no inputs.
func (in *inputs) rereadLater() func() error {
	if !in.stay() {
		return func() error { return nil }
	}
	home, files, now := in.a.runner.files, in.shown(), time.Now()
	home.holdAgain(files)
	return func() error {
		err := checkShared(files, func(g *guard) error { return g.readSince(now) })
		for _, f := range files {
			home.release(f)
		}
		return err
	}
}

func (in *inputs) stay() bool { return in != nil && in.again }

// shown returns the files that are in the sandbox.
func (in *inputs) shown() (files []*sharedFile) {
	for i := in.needed; i < in.ordered; i++ {
		if s := &in.staged[i]; s.stamp.path != "" {
			files = append(files, s.file)
		}
	}
	return files
}

// await returns when a step's inputs are there. Steps only go forward.
func (in *inputs) await(ctx context.Context, step int) error {
	if in.staged == nil {
		return nil
	}
	from, to := in.a.plan.inputs(step)
	in.order(to)
	in.again = false
	if end, _ := in.a.span.limit(); step+1 < end {
		next, _ := in.a.plan.inputs(step + 1)
		in.again = next == from
	}
	for ; in.needed < from; in.needed++ {
		<-in.staged[in.needed].done
		in.release(in.needed)
		if err := os.RemoveAll(filepath.Dir(in.path(in.needed))); err != nil {
			return err
		}
	}
	for i := from; i < to; i++ {
		s := &in.staged[i]
		select {
		case <-s.done:
		default:
			if err := in.a.waitFor(ctx, func(ctx context.Context) error { return in.awaitRange(ctx, i, to) }); err != nil {
				return err
			}
		}
		if err := in.show(i); err != nil {
			return err
		}
	}
	in.order(in.ahead(to))
	return nil
}

// show puts an input whose fetch has ended in the sandbox, unless it is there.
func (in *inputs) show(i int) error {
	s := &in.staged[i]
	if s.err != nil || s.stamp.path != "" {
		return s.err
	}
	if err := sandbox.MkdirAll(filepath.Dir(in.path(i))); err != nil {
		return err
	}
	s.stamp, s.err = s.file.link(in.path(i))
	return s.err
}

// order has the inputs below to fetched.
func (in *inputs) order(to int) {
	for ; in.ordered < to; in.ordered++ {
		in.orders <- in.ordered
	}
}

// ahead returns the end of the inputs, from next on, that are worth fetching before their steps.
func (in *inputs) ahead(next int) int {
	end, _ := in.a.span.limit()
	_, last := in.a.plan.inputs(end - 1)
	to := next
	for bytes := int64(0); to < min(last, next+aheadFiles); to++ {
		bytes += in.size(to)
		if to > next && bytes > aheadBytes {
			break
		}
	}
	return to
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

func (in *inputs) release(i int) {
	if s := &in.staged[i]; s.file != nil {
		in.a.runner.files.release(s.file)
		s.file = nil
	}
}

func (in *inputs) close() {
	in.closeStream()
	if in.cancel != nil {
		in.cancel()
		close(in.orders)
		in.fetching.Wait()
		for i := in.needed; i < in.ordered; i++ {
			in.release(i)
		}
	}
}
