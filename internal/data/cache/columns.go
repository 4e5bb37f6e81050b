package cache

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/rootfile"
)

// An order by column is staged in two passes. The first fetches the file's description, which every reader needs
// anyway, and finds the columns in it. That takes a few round trips and next to none of the link, so it is done for many
// orders ahead. The second fetches the columns' blocks, in its turn. Both fetch as any order does, from a lender too.

const (
	// locateAhead is for how many of a source's orders that is done before their turn.
	locateAhead = 32
	// maxHelpers bounds the processes that read descriptions, and helperMemory each of them.
	maxHelpers, helperMemory = 8, 1 << 30
	// A file that takes one of those longer than quickly starts again with one of maxSlowHelpers others, so such files hold up only each other.
	quickly, maxSlowHelpers = time.Second, 4
	// helperPatience is how long one waits for bytes. The order then waits alone, and starts again, so a slow source holds up no other.
	helperPatience = time.Second
)

var (
	errLostMeanwhile = errors.New("a block was lost while its file was staged")
	errSlowSource    = errors.New("its description is slow to come")
)

// helpers is a bounded set of processes.
type helpers struct {
	reader rootfile.Reader
	turns  chan struct{}
}

func (h *helpers) locate(ctx context.Context, f rootfile.File, selections []*api.Selection) ([]rootfile.Ranges, error) {
	select {
	case h.turns <- struct{}{}:
		defer func() { <-h.turns }()
		return h.reader.Locate(ctx, f, selections)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// locator finds the blocks of selections.
type locator struct {
	quick, slow helpers

	mu       sync.Mutex
	defined  map[uint64]*api.Selection
	measured map[uint64]*api.Measured // since the last Tell
}

func newLocator() *locator {
	return &locator{
		quick:   helpers{rootfile.Reader{Memory: helperMemory, Patience: quickly}, make(chan struct{}, maxHelpers)},
		slow:    helpers{rootfile.Reader{Memory: helperMemory}, make(chan struct{}, maxSlowHelpers)},
		defined: map[uint64]*api.Selection{}, measured: map[uint64]*api.Measured{},
	}
}

func (l *locator) define(orders *api.OrdersResponse) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if orders.GetReset_() || orders.GetForgetSelections() {
		clear(l.defined)
	}
	for _, s := range orders.GetSelections() {
		l.defined[s.ID()] = s
	}
}

// definitions returns none if any is unknown.
func (l *locator) definitions(ids []uint64) (selections []*api.Selection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		if l.defined[id] == nil {
			return nil
		}
		selections = append(selections, l.defined[id])
	}
	return selections
}

func (l *locator) measure(id uint64, bytes, of int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.measured[id]
	l.measured[id] = &api.Measured{Selection: id, Bytes: before.GetBytes() + bytes, Of: before.GetOf() + of}
}

func (l *locator) takeMeasured() []*api.Measured {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer clear(l.measured)
	return slices.Collect(maps.Values(l.measured))
}

// locate returns the bytes of all an order's selections, or none if it cannot tell which they are.
func (l *locator) locate(ctx context.Context, p *stagingPass) (all rootfile.Ranges, _ error) {
	size := p.order.GetFile().GetSize()
	if p.order.described == nil { // it begins at both ends
		p.order.described = rootfile.Ranges{{End: min(size, 1)}, {Offset: max(size-1, 0), End: size}}.Merge()
	}
	var located []rootfile.Ranges
	err := errSlowSource
	for errors.Is(err, errSlowSource) {
		if err = p.fetch(ctx, blocksOf(p.order.described)); err == nil {
			located, err = l.read(ctx, p)
		}
	}
	if err != nil {
		return nil, err
	}
	for i, id := range p.order.GetSelections() {
		bytes := size
		if located != nil {
			all, bytes = append(all, located[i]...).Merge(), 0
			for from, end := range blocksOf(located[i]) {
				bytes += min(end*content.BlockSize, size) - from*content.BlockSize
			}
		}
		l.measure(id, bytes, size)
	}
	return all, nil
}

// read has a helper read a file's description. It returns no ranges and no error if that does not tell them.
func (l *locator) read(ctx context.Context, p *stagingPass) ([]rootfile.Ranges, error) {
	var fetchErr error
	file := rootfile.File{Size: p.order.GetFile().GetSize(), Fetch: func(w io.Writer, offset, length int64) error {
		fetchErr = p.copy(ctx, w, offset, length)
		return fetchErr
	}}
	located, err := l.quick.locate(ctx, file, p.order.unlocated)
	if fetchErr == nil && errors.Is(err, rootfile.ErrTooMuch) {
		located, err = l.slow.locate(ctx, file, p.order.unlocated)
	}
	if fetchErr != nil || ctx.Err() != nil {
		return nil, cmp.Or(ctx.Err(), fetchErr)
	} else if _, foreign := errors.AsType[rootfile.BadFileError](err); err != nil && !foreign {
		p.cache.node.Log.Warn("cannot look for columns, and stages the whole file", "file", p.order.GetFile().GetPath(), "error", err)
	}
	return located, nil
}

// copy stages some of the description's bytes, and then writes them.
func (p *stagingPass) copy(ctx context.Context, w io.Writer, offset, length int64) error {
	p.order.described = append(p.order.described, rootfile.Range{Offset: offset, End: offset + length}).Merge()
	brief, cancel := context.WithTimeoutCause(ctx, helperPatience, errSlowSource)
	defer cancel()
	if err := p.fetch(brief, blocksOf(p.order.described)); err != nil {
		return cmp.Or(context.Cause(brief), err)
	}
	first, count := content.Span(offset, length)
	err := p.cache.eachOpened(ctx, p.file, first, first+count, func(b content.Block) error {
		start := b.Index * content.BlockSize
		_, err := w.Write(b.Data[max(offset-start, 0):min(offset+length-start, int64(len(b.Data)))])
		return err
	})
	if errors.Is(err, errNotHeld) { // which would pass for the origins' lack of it
		return errLostMeanwhile
	}
	return err
}

// blocksOf yields the first and the end of each run of blocks that merged ranges touch.
func blocksOf(ranges rootfile.Ranges) iter.Seq2[int64, int64] {
	return func(yield func(from, end int64) bool) {
		var from, end int64
		for _, r := range ranges {
			first, count := content.Span(r.Offset, r.End-r.Offset)
			if first > end {
				if from < end && !yield(from, end) {
					return
				}
				from = first
			}
			end = first + count
		}
		if from < end {
			yield(from, end)
		}
	}
}
