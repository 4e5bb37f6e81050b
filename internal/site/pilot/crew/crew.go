// Package crew keeps the pilots of one allocation together.
//
// A batch system takes such nodes back only all at once. A pilot that left when idle would waste its node for as long as any
// other had work. So they tell each other, through a shared folder, which needs neither the factory nor the grid.
package crew

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// looks is how many times the folder is read in an idle limit.
const looks = 8

// Member is one pilot of a crew. A nil Member is a pilot on its own.
type Member struct {
	dir  string
	idle time.Duration

	mu     sync.Mutex
	since  time.Time // when it began to hold jobs; zero if it has none
	worked bool      // since the last look
	heard  time.Time // of any member's work
}

// New returns nil unless there is a folder and an idle limit.
func New(dir string, idle time.Duration) *Member {
	if dir == "" || idle <= 0 {
		return nil
	}
	return &Member{dir: dir, idle: idle}
}

// Holds records whether the pilot has any job.
func (m *Member) Holds(jobs bool) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !jobs {
		m.since = time.Time{}
	} else if m.since.IsZero() {
		m.since, m.worked = time.Now(), true
	}
}

// Quit is for a pilot that has been idle for its limit. If the whole crew has, it tells the others to leave and returns true.
func (m *Member) Quit() bool {
	if m == nil {
		return true
	}
	m.mu.Lock()
	quiet := time.Since(m.heard) >= m.idle
	m.mu.Unlock()
	if quiet {
		m.write("over", "")
	}
	return quiet
}

// write is only a hint. Without the folder, each pilot leaves by itself.
func (m *Member) write(name, text string) {
	_ = os.Mkdir(m.dir, 0o700)
	_ = os.WriteFile(filepath.Join(m.dir, name), []byte(text), 0o600)
}

// Run follows the others until ctx ends, or calls leave once they have quit.
//
// Work shows as a change of a file's text, so no clocks are compared. A pilot that got a job just as the others quit
// leaves too, or it would keep all their nodes. One that has long had jobs was merely not heard, and keeps its work.
func (m *Member) Run(ctx context.Context, leave func()) {
	for last := ""; m != nil; {
		text, _ := os.ReadFile(filepath.Join(m.dir, "busy"))
		_, err := os.ReadFile(filepath.Join(m.dir, "over"))
		changed := string(text) != last
		m.mu.Lock()
		working, settled := m.worked || !m.since.IsZero(), !m.since.IsZero() && time.Since(m.since) > m.idle/2
		if m.worked = false; working || changed {
			m.heard = time.Now()
		}
		m.mu.Unlock()
		if err == nil && !settled {
			leave()
			return
		}
		if last = string(text); working && !changed { // one member's word is enough
			last = rand.Text()
			m.write("busy", last)
		}
		select {
		case <-time.After(m.idle / looks):
		case <-ctx.Done():
			return
		}
	}
}
