package matchmaker

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/tess/api"
)

// countWait is how long a check waits for copies to be counted, and then read. Stores notice a change within a second, and small ones are then done at once.
const countWait = 4 * time.Second

// A reading has each store read its disk, once for each ticket. The zero value asks for none.
type reading struct {
	ticket string
	deep   bool
}

// await looks until there is more to say than that stores are at work, for a while. It has them read only if all else is well.
func (r reading) await(ctx context.Context, look func(reading) ([]problem, error)) (problems []problem, err error) {
	for _, step := range []reading{{}, r} {
		began := time.Now()
		problems, err = look(step)
		for err == nil && ctx.Err() == nil && onlyCounting(problems) && time.Since(began) < countWait {
			time.Sleep(50 * time.Millisecond)
			problems, err = look(step)
		}
		if err != nil || len(problems) > 0 {
			break
		}
	}
	return problems, err
}

func onlyReading(problems []problem) bool {
	return len(problems) > 0 && !slices.ContainsFunc(problems, func(p problem) bool { return !p.reading })
}

// A spareTicket is for callers that bring none, so that one who asks again and again sees the end of a long reading.
type spareTicket struct {
	mu     sync.Mutex
	ticket string
	made   time.Time
}

// lend returns the reading that a request asks for. done takes what was found.
func (s *spareTicket) lend(req *api.GridRequest) (r reading, done func([]problem)) {
	if req.GetTicket() != "" {
		return reading{req.GetTicket(), req.GetDeep()}, func([]problem) {}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ticket == "" || time.Since(s.made) > time.Minute {
		s.ticket, s.made = rand.Text(), time.Now()
	}
	return reading{s.ticket, req.GetDeep()}, func(problems []problem) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !onlyReading(problems) {
			s.ticket = ""
		}
	}
}

// unvouched says which stores' copies the check has counted, and not read.
func (p storePoll) unvouched() []string {
	var names []string
	for _, store := range p.stores {
		if s := p.answers[store.GetName()].Standing; s != nil && s.OnlyProbed {
			names = append(names, store.GetName())
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{"this check has counted the copies on " + strings.Join(names, ", ") + ", but they are too many to read: before you give up a store's disk, drain it or run `tess grid --check --deep`"}
}
