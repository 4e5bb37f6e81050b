// Package learn watches which bytes of its inputs a program reads, and names the columns that they belong to,
// so that those can be staged for the task's other jobs.
package learn

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/stream"
)

const (
	// An attempt's first few inputs are watched, each up to so many separate ranges.
	maxInputs, maxRanges = 4, 1 << 17
	// firstLook is how long after the first read they are looked at. The time between looks then doubles.
	firstLook = 500 * time.Millisecond
	// lastLookWithin bounds how long an attempt's end waits for its lesson.
	lastLookWithin = 2 * time.Second
	// A lesson is given only if it adds more than one part in so many to what is staged, since every file must then be ordered again.
	leastGain = 100
)

// Config is what a Watcher needs.
type Config struct {
	Binding *api.Binding
	Reader  *rootfile.Reader
	Source  stream.Source
	// Teach is called each time that more has been learnt, with all of it.
	Teach func(*api.Selection)
}

// A Watcher watches one attempt. All its methods do nothing if it is nil.
type Watcher struct {
	cfg     Config
	begun   chan struct{} // closed by the first read
	stop    context.CancelFunc
	looking sync.WaitGroup
	taught  *api.Selection

	mu     sync.Mutex
	inputs []*input
}

type input struct {
	*api.Input
	read   rootfile.Ranges // guarded by Watcher.mu
	merged int             // how many there were when they were last merged
	last   *api.Selection  // what the last look found
	bytes  int64           // in how many
}

// Watch returns nil unless the binding asks for a lesson. End must follow.
func Watch(ctx context.Context, cfg Config) *Watcher {
	if cfg.Binding.GetStagedColumns() == nil || cfg.Teach == nil {
		return nil
	}
	w := &Watcher{cfg: cfg, begun: make(chan struct{})}
	ctx, w.stop = context.WithCancel(ctx)
	w.looking.Go(func() {
		select {
		case <-w.begun:
		case <-ctx.Done():
		}
		for wait := firstLook; ctx.Err() == nil; wait *= 2 {
			select {
			case <-time.After(wait):
				w.look(ctx, false)
			case <-ctx.Done():
			}
		}
	})
	return w
}

// Touched notes a read. Calls may overlap.
func (w *Watcher) Touched(file *api.File, offset, length int64) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	at := slices.IndexFunc(w.inputs, func(in *input) bool { return in.GetFile().GetId() == file.GetId() })
	if at < 0 && len(w.inputs) < maxInputs {
		all := w.cfg.Binding.GetInputs()
		own := slices.IndexFunc(all, func(in *api.Input) bool { return in.GetFile().GetId() == file.GetId() })
		if own < 0 { // a friend, whose tree may be another
			return
		}
		at, w.inputs = len(w.inputs), append(w.inputs, &input{Input: all[own]})
		if at == 0 {
			close(w.begun)
		}
	}
	if at < 0 || w.inputs[at].merged > maxRanges {
		return
	}
	in := w.inputs[at]
	if in.read = append(in.read, rootfile.Range{Offset: offset, End: offset + length}); len(in.read) > 2*in.merged+1024 {
		in.merge()
	}
}

func (in *input) merge() {
	in.read = in.read.Merge()
	in.merged = len(in.read)
}

// End stops watching. If the program has done all that it meant to, a last look is taken.
func (w *Watcher) End(ctx context.Context, finished bool) {
	if w == nil {
		return
	}
	w.stop()
	if w.looking.Wait(); finished {
		ctx, cancel := context.WithTimeout(ctx, lastLookWithin)
		defer cancel()
		w.look(ctx, true)
	}
}

// look takes the word of a program that still runs only once two looks agree: half a lesson would have jobs started whose data is half there.
func (w *Watcher) look(ctx context.Context, finished bool) {
	w.mu.Lock()
	inputs := w.inputs
	w.mu.Unlock()
	for _, in := range inputs {
		w.mu.Lock()
		in.merge()
		read := slices.Clone(in.read)
		w.mu.Unlock()
		if !read.Cover(rootfile.Range{End: 1}) || read.Bytes() == in.bytes && in.last == nil && !finished { // every reader of ROOT files starts there
			continue
		}
		file := rootfile.File{Size: in.GetFile().GetSize(), Fetch: func(to io.Writer, offset, length int64) error {
			return w.cfg.Source.Copy(ctx, to, in.Input, offset, length)
		}}
		found, err := w.cfg.Reader.Learn(ctx, file, read, finished)
		if in.bytes = read.Bytes(); err != nil || found.ID() == 0 { // other files are streamed as they always are
			in.last = nil
		} else if !finished && found.ID() != in.last.ID() {
			in.last = found
		} else if in.last = nil; w.adds(ctx, file, found) {
			w.taught = w.taught.Union(found)
			w.cfg.Teach(w.taught)
		}
	}
}

// adds reports whether some columns are enough more of a file than those that are known.
func (w *Watcher) adds(ctx context.Context, file rootfile.File, found *api.Selection) bool {
	known := w.cfg.Binding.GetStagedColumns().Union(w.taught)
	both := known.Union(found)
	if known.ID() == 0 || both.ID() == known.ID() {
		return known.ID() == 0
	}
	located, err := w.cfg.Reader.Locate(ctx, file, []*api.Selection{known, both})
	return err != nil || located[1].Bytes()-located[0].Bytes() > located[0].Bytes()/leastGain // it fails if all that were named are misspelt
}
