package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.org/tess/internal/data/content"
)

// A cache that is alive but gets nowhere steps aside: it fails its probes, stops reporting, and sends waiting readers on.

type ailment int

const (
	stranded ailment = iota
	slow
	ailments
)

// fitness is what ails a cache, beside its disks.
type fitness struct {
	mu      sync.Mutex
	reasons [ailments]string
	// well ends when something ails it, with the reason. It is replaced once nothing does.
	well context.Context
	end  context.CancelCauseFunc
}

func newFitness() *fitness {
	f := &fitness{}
	f.well, f.end = context.WithCancelCause(context.Background())
	return f
}

// set gives an ailment its reason, or with "" ends it. It reports whether that is news.
func (f *fitness) set(a ailment, reason string) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	changed, f.reasons[a] = f.reasons[a] != reason, reason
	if reason != "" && a == stranded {
		f.end(fmt.Errorf("%w: %s", content.ErrAside, reason))
	} else if reason != "" {
		f.end(errors.New(reason))
	} else if f.reasons == [ailments]string{} && f.well.Err() != nil {
		f.well, f.end = context.WithCancelCause(context.Background())
	}
	return changed
}

func (f *fitness) whileWell() context.Context {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.well
}

func (c *Cache) ail(a ailment, reason string) {
	if c.fitness.set(a, reason) && reason != "" {
		c.node.Log.Warn("stepping aside", "reason", reason)
	}
}

// problems says why the other caches should take over, if they should.
func (c *Cache) problems() (reasons []string) {
	reasons, _ = c.Blocks.Problems()
	c.fitness.mu.Lock()
	defer c.fitness.mu.Unlock()
	return slices.DeleteFunc(append(reasons, c.fitness.reasons[:]...), func(reason string) bool { return reason == "" })
}

func (c *Cache) unfit() bool { return len(c.problems()) > 0 }
