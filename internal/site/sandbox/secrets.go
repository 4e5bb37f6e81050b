package sandbox

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// secrets is what no sandbox shows, whichever mount brings it in.
//
// The kernel drops a mount over a file that is replaced, and none can cover a file that is yet to be made. So the folder
// that holds a secret is rebuilt without it, where mayRebuild allows, and so are those above it. That costs a mount for
// each entry. What stays put is only covered.
type secrets struct {
	who    identity
	dir    string   // holds the sandboxes
	fixed  []string // covered
	named  []string // left out
	crowd  string   // see Config
	others func() []string
	known  func() []string

	mu     sync.Mutex
	places map[string]bool // all that named has ever led to: a token that has been renewed may still be good
}

// newSecrets refuses a mount that is itself a secret. dir holds the sandboxes.
func newSecrets(cfg Config, dir string, who identity, plan []mount) (*secrets, error) {
	s := &secrets{who: who, dir: dir, fixed: append(who.rootSecrets(), dir, "/etc/tess"), others: cfg.Others, known: cfg.Known, places: map[string]bool{}}
	for _, path := range cfg.Hide {
		path, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		// The pilot could not go on if a folder that it works in were replaced.
		if at, err := resolve(path); err == nil && within(dir, at) {
			s.fixed = append(s.fixed, at)
		} else {
			s.named = append(s.named, path)
		}
	}
	for _, path := range slices.Concat(s.fixed, s.named) {
		if at, err := resolve(path); err == nil && slices.ContainsFunc(plan, func(m mount) bool { return m.Shared && m.Source == at }) {
			return nil, fmt.Errorf("cannot show %s to jobs: it holds the grid's credentials or other jobs; keep software in a folder of its own", at)
		}
	}
	var err error
	if cfg.Crowd != "" {
		s.crowd, err = resolve(cfg.Crowd)
	}
	return s, err
}

// follow lists the places of a path, with no links above them: its own, and that of each link's target in turn.
// A path that leads nowhere ends at the first part that is missing.
func follow(path string) (places []string, _ error) {
	const mostLinks = 40 // as in Linux
	for range mostLinks {
		dir, name := filepath.Split(strings.TrimRight(path, "/"))
		if name == "" {
			break
		}
		dir, err := filepath.EvalSymlinks(dir)
		if unreachable(err) {
			path = strings.TrimSuffix(strings.TrimRight(path, "/"), name)
			continue
		} else if err != nil {
			return nil, err
		}
		places = append(places, filepath.Join(dir, name))
		if path, _ = os.Readlink(filepath.Join(dir, name)); path == "" { // it is no link
			break
		}
		if !filepath.IsAbs(path) {
			path = dir + "/" + path
		}
	}
	return places, nil
}

// gaps says which names to leave out of which of the host's folders.
func (s *secrets) gaps(plan []mount) (map[string][]string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, path := range s.named {
		places, err := follow(path)
		if err != nil {
			return nil, fmt.Errorf("cannot hide %s from jobs: %w", path, err)
		}
		for _, place := range places {
			// A folder that is missing on the way to a secret is none itself, once it has been made.
			s.places[place] = s.places[place] || exists(path)
		}
	}
	gaps, places := map[string][]string{}, slices.Collect(maps.Keys(s.places))
	maps.DeleteFunc(s.places, func(_ string, keep bool) bool { return !keep })
	for _, path := range slices.Concat(s.named, places) { // a folder or a link on the way may be replaced too
		for dir := filepath.Dir(path); dir != "/"; dir = filepath.Dir(dir) {
			if at, err := filepath.EvalSymlinks(dir); err == nil {
				gaps[at] = nil
			}
		}
	}
	if s.crowd != "" && len(targets(plan, s.crowd)) > 0 {
		gaps[s.crowd], places = nil, append(places, s.others()...)
		for _, dir := range s.vacant() {
			gaps[dir] = nil
		}
	}
	for _, place := range places {
		gaps[filepath.Dir(place)] = append(gaps[filepath.Dir(place)], filepath.Base(place))
	}
	for _, m := range plan {
		// A root pilot's programs could not enter a folder that is private to root, as a fresh temporary one is.
		if _, known := gaps[m.Source]; m.Shared && !known && s.who.closed(m.Source) != 0 && exists(m.Source+"/.") {
			gaps[m.Source] = nil
		}
	}
	return gaps, nil
}

// vacant lists the empty folders of a crowd that may be rebuilt. A pilot leaves such a folder, and may start in it again.
func (s *secrets) vacant() (dirs []string) {
	if ok, _ := mayRebuild(s.crowd, s.dir); !ok { // hide reports the error
		return nil
	}
	entries, _ := os.ReadDir(s.crowd)
	for _, entry := range entries {
		if dir := filepath.Join(s.crowd, entry.Name()); entry.IsDir() {
			if names, err := firstNames(dir, 1); err == nil && len(names) == 0 {
				dirs = append(dirs, dir)
			}
		}
	}
	return dirs
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// targets lists where a plan shows one of the host's paths.
func targets(plan []mount, path string) (all []string) {
	for _, m := range plan {
		if m.Kind != readOnly || !within(path, m.Source) {
			continue
		}
		if at := m.Target + path[len(m.Source):]; innermost(plan, at) == m && !slices.Contains(all, at) {
			all = append(all, at)
		}
	}
	return all
}

// hide takes the secrets, as they lie now, out of a plan.
func (s *secrets) hide(plan []mount) ([]mount, error) {
	for _, path := range s.fixed {
		if at, err := resolve(path); err == nil {
			plan = cover(plan, at)
		} else if !unreachable(err) {
			return nil, fmt.Errorf("cannot hide %s from jobs: %w", path, err)
		}
	}
	gaps, err := s.gaps(plan)
	if err != nil {
		return nil, err
	}
	for _, dir := range slices.Sorted(maps.Keys(gaps)) { // a folder before what it holds
		for _, at := range targets(plan, dir) {
			rebuilt, err := s.without(plan, dir, at, gaps[dir])
			if err == nil {
				plan = rebuilt
			} else if !unreachable(err) {
				return nil, fmt.Errorf("cannot hide what lies in %s from jobs: %w", dir, err)
			}
		}
		// These are left if the folder was not rebuilt, or if a mount is of the secret itself.
		for _, name := range slices.Sorted(slices.Values(gaps[dir])) {
			if at, err := resolve(filepath.Join(dir, name)); err == nil {
				plan = cover(plan, at)
			}
		}
	}
	if s.known != nil {
		for _, dir := range s.known() {
			if len(targets(plan, dir)) > 0 && !dead(dir) {
				plan = cover(plan, dir)
			}
		}
	}
	return plan, nil
}

// dead reports whether a path is on a disk that has failed, where it can be neither covered nor read.
func dead(path string) bool {
	_, err := os.Stat(path)
	errno, _ := errors.AsType[unix.Errno](err)
	return slices.Contains([]unix.Errno{unix.ENOTCONN, unix.ECONNABORTED, unix.ESTALE, unix.EIO, unix.EHOSTDOWN}, errno)
}

// without leaves names out of the folder dir, which is shown at target, if it may be rebuilt.
func (s *secrets) without(plan []mount, dir, target string, names []string) ([]mount, error) {
	leftOut := func(name string) bool { return slices.Contains(names, name) }
	bare, err := holdsOnly(dir, names)
	if err != nil {
		return plan, err
	}
	if bare { // a folder that shows nothing looks the same on any device
		return rebuild(plan, s.who, dir, mount{Target: target, Own: true}, func(string) bool { return true })
	}
	if ok, err := mayRebuild(dir, s.dir); !ok {
		return plan, err
	}
	return rebuild(plan, s.who, dir, mount{Target: target, Own: true}, leftOut)
}

// holdsOnly reports whether a folder has no files but names. A Kubernetes volume has a link for each file,
// and keeps their contents in a few entries that begin with two dots.
func holdsOnly(dir string, names []string) (bool, error) {
	const mostDotted = 4 // the link ..data and its folder, twice during a renewal
	first, err := firstNames(dir, len(names)+mostDotted+1)
	if err != nil {
		return false, err
	}
	others := slices.DeleteFunc(first, func(name string) bool { return slices.Contains(names, name) })
	return len(others) == 0 || len(others) <= mostDotted && slices.Contains(others, "..data") &&
		!slices.ContainsFunc(others, func(name string) bool { return !strings.HasPrefix(name, "..") }), nil
}

func cover(plan []mount, path string) []mount {
	for _, at := range targets(plan, path) {
		plan = append(plan, mount{Kind: hidden, Target: at, file: identify(path)})
	}
	return plan
}
