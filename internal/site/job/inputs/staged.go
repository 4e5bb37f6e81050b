package inputs

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

const (
	// stagers is how many inputs of a job are fetched at once.
	stagers = 4
	// Once a step has its inputs the next one is fetched, and another if both are small. More would be wasted when steps are given up.
	AheadFiles = 2
	aheadBytes = 256 << 20
)

// staged shows inputs as files. They are fetched in order, behind the steps that run meanwhile, and removed after their last step.
type staged struct {
	none
	paths

	copies   []fetched // or the views that have taken their place
	views    map[int]*stagedView
	needed   int      // inputs below it are gone
	ordered  int      // and those below this have been sent to orders
	again    bool     // the next step reads the same ones as this, so they stay, and may be read again while it runs
	orders   chan int // has room for all
	cancel   context.CancelFunc
	fetching sync.WaitGroup
}

// fetched is one input.
type fetched struct {
	done   chan struct{} // closed when file and err are set
	file   *local.Item
	err    error
	passed bool        // over, since its steps are to be reused
	stamp  local.Stamp // of its link in the sandbox, once that is made
	unsum  func()      // see CheckReads; nil until then
}

func openStaged(ctx context.Context, cfg Config) *staged {
	count := len(cfg.files)
	in := &staged{paths: paths{Config: cfg}, copies: make([]fetched, count), views: map[int]*stagedView{}, orders: make(chan int, count)}
	for i := range count {
		in.copies[i].done = make(chan struct{})
	}
	ctx, in.cancel = context.WithCancel(ctx)
	for range min(stagers, count) {
		in.fetching.Go(func() { in.fetchInOrder(ctx) })
	}
	if end, _ := in.Span.Limit(); in.Next < end {
		from, to := in.readBy(in.Next)
		in.needed, in.ordered = from, from
		in.order(to)
	}
	return in
}

func (in *staged) Disk() int64       { return in.bytes() }
func (in *staged) Name(i int) string { return in.name(i) }

func (in *staged) fetchInOrder(ctx context.Context) {
	for i := range in.orders {
		s := &in.copies[i]
		if s.err = ctx.Err(); s.err == nil {
			s.err = fault.Catch(func() (err error) { s.file, err = in.fetch(ctx, i); return err })
		}
		close(s.done)
	}
}

// fetch returns a file to release.
func (in *staged) fetch(ctx context.Context, i int) (*local.Item, error) {
	input := in.files[i]
	var owner any
	if in.Private {
		owner = in
	}
	f, own, err := in.Store.Input(ctx, input.GetFile(), owner, func(ctx context.Context, w io.Writer, offset, length int64) error {
		return in.Meter.Fetch(ctx, w, input, offset, length)
	})
	if err == nil && !own {
		in.Meter.NoteRead(in.size(i))
	}
	return f, err
}

func (in *staged) Check() error {
	for i := in.needed; i < in.ordered; i++ {
		if s := &in.copies[i]; s.stamp.Path != "" {
			if err := local.Intact(s.stamp); err != nil {
				return err
			}
		}
	}
	if in.again { // see Unread
		return nil
	}
	return in.unchecked().Check()
}

// unchecked returns the files in the sandbox of which the program may have had bytes that the tracer has not checked.
// One that could write to them could also make one an output, with no read.
func (in *staged) unchecked() (files local.Items) {
	for i := in.needed; i < in.ordered; i++ {
		if s := &in.copies[i]; s.stamp.Path != "" && (in.Private || !in.box.ReadsChecked(s.stamp.Path)) {
			files = append(files, s.file)
		}
	}
	return files
}

func (in *staged) Unread() local.Items {
	if !in.again {
		return nil
	}
	return in.unchecked()
}

func (in *staged) Await(ctx context.Context, box *sandbox.Sandbox, step int) error {
	in.box = box
	from, to := in.readBy(step)
	in.order(to)
	for i := from; i < to; i++ {
		if in.copies[i].passed {
			in.copies[i] = fetched{done: make(chan struct{})}
			in.orders <- i
		}
	}
	in.again = false
	if end, _ := in.Span.Limit(); step+1 < end {
		next, _ := in.readBy(step + 1)
		in.again = next == from
	}
	for ; in.needed < from; in.needed++ {
		<-in.copies[in.needed].done
		in.copies[in.needed].release()
		delete(in.views, in.needed)
		if err := os.RemoveAll(filepath.Dir(in.path(in.needed))); err != nil {
			return err
		}
	}
	for i := from; i < to; i++ {
		s := &in.copies[i]
		select {
		case <-s.done:
		default:
			if err := in.Wait(ctx, func(ctx context.Context) error { return in.awaitRange(ctx, i, to) }); err != nil {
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
func (in *staged) show(i int) error {
	s := &in.copies[i]
	if s.err != nil || s.stamp.Path != "" {
		return s.err
	}
	if s.stamp, s.err = s.file.Stamp.Link(in.path(i)); s.err == nil {
		s.unsum, s.err = in.box.CheckReads(s.stamp.Path, s.file.Blocks)
	}
	return s.err
}

// order has the inputs below to fetched.
func (in *staged) order(to int) {
	for ; in.ordered < to; in.ordered++ {
		if s := &in.copies[in.ordered]; in.offered(in.ordered) {
			s.passed = true
			close(s.done)
		} else {
			in.orders <- in.ordered
		}
	}
}

// offered reports whether the binding offers all the steps that read a file.
func (in *staged) offered(i int) bool {
	var work []*api.Reused
	for _, o := range in.Binding.GetReuse().GetOffers() {
		work = append(work, o.GetWork())
	}
	first := in.Next
	end, _ := in.Span.Limit()
	if !in.common {
		base := int(in.Binding.GetPiece().GetFirstInputStep())
		from, to := in.Plan.Listed.Reading(i / in.Plan.Width())
		first, end = base+from, base+to
	}
	return api.Covered(work, first, end)
}

// ahead returns the end of the inputs, from next on, that are worth fetching before their steps.
func (in *staged) ahead(next int) int {
	end, _ := in.Span.Limit()
	_, last := in.readBy(end - 1)
	to := next
	for bytes := int64(0); to < min(last, next+AheadFiles*in.Plan.Width()); to++ {
		bytes += in.size(to)
		if to >= next+in.Plan.Width() && bytes > aheadBytes {
			break
		}
	}
	return to
}

func (in *staged) awaitRange(ctx context.Context, from, to int) error {
	for i := from; i < to; i++ {
		select {
		case <-in.copies[i].done:
			if err := in.copies[i].err; err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *fetched) release() {
	if s.file != nil {
		if s.unsum != nil {
			s.unsum()
		}
		local.Items{s.file}.Release()
		s.file = nil
	}
}

func (in *staged) Close(func(func())) {
	in.cancel()
	close(in.orders)
	in.fetching.Wait()
	for i := in.needed; i < in.ordered; i++ {
		if s := &in.copies[i]; s.stamp.Path != "" && in.box.ReadFailed() { // so that the next job does not meet the same
			s.file.Spoil()
		}
		in.copies[i].release()
	}
}
