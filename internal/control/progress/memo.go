package progress

import (
	"sync"
	"time"

	"example.org/tess/api"
)

// A Memo keeps the figures of the tasks that are watched, so that many questions cost no more than one. The zero value is empty.
type Memo struct {
	mu       sync.Mutex
	new, old map[key]Figures
}

// A key changes when a task is held, retried or ended.
type key struct {
	task    uint64
	state   string
	retries int
}

func keyOf(s *api.TaskStatus) key { return key{s.GetTask(), s.GetState(), len(s.GetRetries())} }

// Life is for how long a task's figures are good enough: a hundredth of the time that it has run, within bounds.
func Life(s *api.TaskStatus, now time.Time) time.Duration {
	const least, most = 400 * time.Millisecond, 20 * time.Second
	return min(max(now.Sub(time.UnixMilli(max(s.GetFirstStartMs(), s.GetSubmittedMs())))/100, least), most)
}

// Get returns a task's figures, and whether they are still good.
func (m *Memo) Get(s *api.TaskStatus, now time.Time) (Figures, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, found := m.new[keyOf(s)]
	if !found {
		f, found = m.old[keyOf(s)]
	}
	return f, found && now.Sub(f.at) < Life(s, now)
}

// Put keeps a task's figures.
func (m *Memo) Put(s *api.TaskStatus, f Figures) {
	const kept = 8192
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.new == nil || len(m.new) == kept {
		m.new, m.old = map[key]Figures{}, m.new
	}
	m.new[keyOf(s)] = f
}
