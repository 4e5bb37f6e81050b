package frontend

import (
	"context"
	"sync"
	"time"
)

// Matching may take matchingBase, and matchingPerName more for each name, which is a thousand times what most patterns need.
// One name counts for at most matchingCharge, so that a pause of the machine fails no task.
const (
	matchingBase    = 10 * time.Second
	matchingPerName = 5 * time.Millisecond
	matchingCharge  = time.Second
)

// A MatchBudget keeps the matching of one request's names to one core, and stops it once it has taken too long.
type MatchBudget struct {
	mu    sync.Mutex
	now   func() time.Time
	names int
	spent time.Duration
}

// NewMatchBudget returns the budget of one request.
func NewMatchBudget() *MatchBudget { return &MatchBudget{now: time.Now} }

// Match returns what fits says of one name, unless the budget or ctx has run out.
func (b *MatchBudget) Match(ctx context.Context, fits func() bool) (bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return false, err
	}
	if b.spent > matchingBase+time.Duration(b.names)*matchingPerName {
		return false, invalid("the pattern takes too long to match against these files' names: use one with fewer braces and wildcards")
	}
	began := b.now()
	ok := fits()
	b.names, b.spent = b.names+1, b.spent+min(b.now().Sub(began), matchingCharge)
	return ok, nil
}
