package job

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
)

// A look at a network's folder never returns while its server hangs, and --time counts only the program.
// So what comes before a program's start is done in a goroutine that the attempt can leave behind.

const errSilent = fault.Host("a file system of this machine does not answer")

// silences notes the looks that were left behind, so that later jobs do not each wait as long and leave another.
type silences struct {
	mu    sync.Mutex
	retry map[string]time.Time // by what was looked at; one that was mounted anew may answer though the old look never does
}

// admit reports whether a look may be made. While one is out, another is once in a pause.
func (s *silences) admit(key string, pause time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	retry, silent := s.retry[key]
	if silent && time.Now().Before(retry) {
		return false
	} else if silent {
		s.retry[key] = time.Now().Add(pause)
	}
	return true
}

func (s *silences) note(key string, pause time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retry == nil {
		s.retry = map[string]time.Time{}
	}
	s.retry[key] = time.Now().Add(pause)
}

func (s *silences) clear(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.retry, key)
}

// unlessSilent returns what look does, or an error if that takes a lease and Config.MountTime. what names the folders
// that it looks at. undo, if set, gets a result that comes too late.
func unlessSilent[T any](s *setup, what string, look func() (T, error), undo func(T)) (none T, _ error) {
	const tick, afterNotice = 100 * time.Millisecond, 3 * time.Second
	cfg, silent := &s.runner.cfg, &s.runner.silences
	patience := max(api.Duration(cfg.Settings().GetLeaseS()), cfg.MountTime)
	pause, overdue := 10*patience, fmt.Errorf("%w: the pilot waited in vain for %s", errSilent, what)
	if !silent.admit(what, pause) {
		return none, overdue
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = look()
		done <- err
	}()
	why := overdue
	for waited := time.Duration(0); waited < patience; waited += tick { // counted, so that a pilot which was frozen blames no disk
		select {
		case err := <-done:
			silent.clear(what)
			return result, err
		case <-time.After(tick):
		}
		if waited >= afterNotice && s.notice.given() {
			why = fault.Reclaimed()
			break
		}
	}
	if errors.Is(why, errSilent) {
		silent.note(what, pause)
	}
	go func() {
		if err := <-done; err == nil && undo != nil {
			undo(result)
		}
		silent.clear(what)
	}()
	return none, why
}
