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
)

const (
	// stagers is how many inputs of a job are fetched at once.
	stagers = 4
	// Once a step has its inputs the next one is fetched, and another if both are small. More would be wasted when steps are given up.
	aheadFiles = 2
	aheadBytes = 256 << 20
)

// stagedInputs shows inputs as files. They are fetched in order, behind the steps that run meanwhile, and removed after their last step.
type stagedInputs struct {
	none
	inputsConfig
	box *sandbox.Sandbox // nil until a step is awaited

	bytes    int64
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
	file  *item
	err   error
	stamp stamp // of its link in the sandbox, once that is made
}

func openStaged(ctx context.Context, cfg inputsConfig) *stagedInputs {
	count := len(cfg.binding.GetInputs())
	in := &stagedInputs{inputsConfig: cfg, staged: make([]staged, count), orders: make(chan int, count)}
	for i := range count {
		in.staged[i].done = make(chan struct{})
		in.bytes += in.size(i)
	}
	ctx, in.cancel = context.WithCancel(ctx)
	for range min(stagers, count) {
		in.fetching.Go(func() { in.fetchInOrder(ctx) })
	}
	if end, _ := in.span.limit(); in.next < end {
		from, to := in.plan.inputs(in.next)
		in.needed, in.ordered = from, from
		in.order(to)
	}
	return in
}

func (in *stagedInputs) Disk() int64 { return in.bytes }

func (in *stagedInputs) Name(i int) string { return in.box.Inside(in.path(i)) }

func (in *stagedInputs) size(i int) int64 { return in.binding.GetInputs()[i].GetFile().GetSize() }

// path gives each input a folder of its own, since two may have one name. It is numbered as in the whole job.
// A program that stays up sees several jobs' inputs, and may take two of one path for one file.
func (in *stagedInputs) path(i int) string {
	folder := strconv.Itoa(int(in.binding.GetPiece().GetFirstInput()) + i)
	if in.plan.staysUp() {
		folder = fmt.Sprint(in.binding.GetId().GetJob(), ".", folder)
	}
	return filepath.Join(in.box.Inputs(), folder, path.Base("/"+in.binding.GetInputs()[i].GetFile().GetPath()))
}

func (in *stagedInputs) fetchInOrder(ctx context.Context) {
	for i := range in.orders {
		s := &in.staged[i]
		if s.err = ctx.Err(); s.err == nil {
			s.file, s.err = in.fetch(ctx, i)
		}
		close(s.done)
	}
}

// fetch returns a file to release.
func (in *stagedInputs) fetch(ctx context.Context, i int) (*item, error) {
	input := in.binding.GetInputs()[i]
	var owner any
	if in.private {
		owner = in
	}
	f, fetched, err := in.store.input(ctx, input.GetFile(), owner, func(ctx context.Context, w io.Writer, offset, length int64) error {
		return in.meter.fetch(ctx, w, input, offset, length)
	})
	if err == nil && !fetched {
		in.meter.noteRead(in.size(i))
	}
	return f, err
}

func (in *stagedInputs) Check() error {
	for i := in.needed; i < in.ordered; i++ {
		if s := &in.staged[i]; s.stamp.path != "" {
			if err := intact(s.stamp); err != nil {
				return err
			}
		}
	}
	files, now := in.shown(), time.Now()
	if err := files.check(0); err != nil || in.again { // see Unread
		return err
	}
	return files.readSince(now)
}

// shown returns the files that are in the sandbox.
func (in *stagedInputs) shown() (files items) {
	for i := in.needed; i < in.ordered; i++ {
		if s := &in.staged[i]; s.stamp.path != "" {
			files = append(files, s.file)
		}
	}
	return files
}

func (in *stagedInputs) Unread() items {
	if !in.again {
		return nil
	}
	return in.shown()
}

func (in *stagedInputs) Await(ctx context.Context, box *sandbox.Sandbox, step int) error {
	in.box = box
	from, to := in.plan.inputs(step)
	in.order(to)
	in.again = false
	if end, _ := in.span.limit(); step+1 < end {
		next, _ := in.plan.inputs(step + 1)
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
			if err := in.wait(ctx, func(ctx context.Context) error { return in.awaitRange(ctx, i, to) }); err != nil {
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
func (in *stagedInputs) show(i int) error {
	s := &in.staged[i]
	if s.err != nil || s.stamp.path != "" {
		return s.err
	}
	s.stamp, s.err = s.file.stamp.link(in.path(i))
	return s.err
}

// order has the inputs below to fetched.
func (in *stagedInputs) order(to int) {
	for ; in.ordered < to; in.ordered++ {
		in.orders <- in.ordered
	}
}

// ahead returns the end of the inputs, from next on, that are worth fetching before their steps.
func (in *stagedInputs) ahead(next int) int {
	end, _ := in.span.limit()
	_, last := in.plan.inputs(end - 1)
	to := next
	for bytes := int64(0); to < min(last, next+aheadFiles); to++ {
		bytes += in.size(to)
		if to > next && bytes > aheadBytes {
			break
		}
	}
	return to
}

func (in *stagedInputs) awaitRange(ctx context.Context, from, to int) error {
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

func (in *stagedInputs) release(i int) {
	if s := &in.staged[i]; s.file != nil {
		items{s.file}.release()
		s.file = nil
	}
}

func (in *stagedInputs) Close(func(func())) {
	in.cancel()
	close(in.orders)
	in.fetching.Wait()
	for i := in.needed; i < in.ordered; i++ {
		in.release(i)
	}
}
