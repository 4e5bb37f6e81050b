package sandbox

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// secrets is what no sandbox shows, whichever mount brings it in.
//
// The kernel drops a mount over a file that is replaced, and none can cover a file that is yet to be made. So the folder
// that holds a secret is rebuilt without it, unless whyWhole objects, and so are those above it. That costs a mount for
// each entry. What stays put is only covered.
type secrets struct {
	who    identity
	dir    string   // holds the sandboxes
	fixed  []string // covered
	named  []string // left out
	crowd  string   // see Config
	others func() []string
	far    func() []string
	known  func() map[string]string

	mu     sync.Mutex
	places map[string]bool // all that named has ever led to: a token that has been renewed may still be good
	kept   map[string]bool // the folders that have been rebuilt to leave out a named secret
	// elsewhere is set once CheckMounts has passed, and every later plan must pass too.
	elsewhere atomic.Pointer[[]string]
}

const gridSettings = settings + "/tess"

// newSecrets refuses a mount that is itself a secret. dir holds the sandboxes.
func newSecrets(cfg Config, dir string, who identity, plan []mount) (*secrets, error) {
	s := &secrets{who: who, dir: dir, fixed: append(who.rootSecrets(), dir, gridSettings), others: cfg.Others, far: cfg.Far, known: cfg.Known, places: map[string]bool{}, kept: map[string]bool{}}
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
func (s *secrets) gaps(plan []mount, mounts mountTable) (map[string][]string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	named := s.named
	if exists(gridSettings) && !within(s.dir, gridSettings) {
		named = append(slices.Clip(named), gridSettings)
	}
	for _, path := range named {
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
	for _, path := range slices.Concat(named, places) { // a folder or a link on the way may be replaced too
		for dir := filepath.Dir(path); dir != "/"; dir = filepath.Dir(dir) {
			if at, err := filepath.EvalSymlinks(dir); err == nil {
				gaps[at] = nil
			}
		}
	}
	// Other pilots may start in any folder above this one's.
	for above := s.crowd; len(above) > 1; above = filepath.Dir(above) {
		if len(targets(plan, above)) == 0 {
			continue
		}
		if gaps[above] = nil; above == s.crowd {
			places = append(places, s.others()...)
		}
		for _, dir := range s.vacant(above, mounts) {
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

// vacant lists the empty folders in one that may be rebuilt. A pilot leaves such a folder, and may start in it again.
func (s *secrets) vacant(above string, mounts mountTable) (dirs []string) {
	if why, _ := whyWhole(above, s.dir, mostEntries, mounts); why != "" { // hide reports the error
		return nil
	}
	entries, _ := os.ReadDir(above)
	for _, entry := range entries {
		if dir := filepath.Join(above, entry.Name()); entry.IsDir() && mounts[dir] == nil {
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
	known := s.knownPilots(plan)
	for _, path := range s.fixed {
		if at, err := resolve(path); err == nil {
			plan = s.cover(plan, at)
		} else if !unreachable(err) {
			return nil, fmt.Errorf("cannot hide %s from jobs: %w", path, err)
		}
	}
	mounts, err := readMounts()
	if err != nil {
		return nil, err
	}
	gaps, err := s.gaps(plan, mounts)
	if err != nil {
		return nil, err
	}
	for _, dir := range slices.Sorted(maps.Keys(gaps)) { // a folder before what it holds
		for _, at := range targets(plan, dir) {
			rebuilt, err := s.without(plan, mounts, gaps, dir, at)
			if err == nil {
				plan = rebuilt
			} else if !unreachable(err) {
				return nil, fmt.Errorf("cannot hide what lies in %s from jobs: %w", dir, err)
			}
		}
		// These are left if the folder was not rebuilt, or if a mount is of the secret itself.
		for _, name := range slices.Sorted(slices.Values(gaps[dir])) {
			if at, err := resolve(filepath.Join(dir, name)); err == nil {
				plan = s.cover(plan, at)
			}
		}
	}
	return withPilots(plan, known, mounts), nil
}

// without leaves its gaps out of the folder dir, which is shown at target, if it may be rebuilt.
func (s *secrets) without(plan []mount, mounts mountTable, gaps map[string][]string, dir, target string) ([]mount, error) {
	bare, err := holdsOnly(dir, gaps, false)
	if err != nil {
		return plan, err
	}
	if bare { // a folder that shows nothing looks the same on any device
		return rebuild(plan, s.who, mounts, dir, mount{Target: target, Own: true}, func(string) bool { return true })
	}
	if why, err := whyWhole(dir, s.dir, s.most(dir), mounts); why != "" {
		return plan, err
	}
	s.mu.Lock()
	if slices.ContainsFunc(gaps[dir], func(name string) bool { return s.places[filepath.Join(dir, name)] }) {
		s.kept[dir] = true
	}
	s.mu.Unlock()
	return rebuild(plan, s.who, mounts, dir, mount{Target: target, Own: true}, func(name string) bool { return slices.Contains(gaps[dir], name) })
}

// most bounds the entries of a folder that is rebuilt. One that has kept a secret may grow, so that this does not stop a working pilot.
func (s *secrets) most(dir string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept[dir] {
		return 10 * mostEntries
	}
	return mostEntries
}

// volumeLink is the link by which Kubernetes renews all the files of a volume. That has a link for each of its
// files and folders, and keeps their contents in a few entries that begin with two dots.
const volumeLink = "..data"

// holdsOnly reports whether a folder has no files but its gaps. In a Kubernetes volume it may have folders of which that is true.
func holdsOnly(dir string, gaps map[string][]string, inVolume bool) (bool, error) {
	const mostOthers = 64 // dotted entries, and folders
	names, err := firstNames(dir, len(gaps[dir])+mostOthers+1)
	if err != nil {
		return false, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(gaps[dir], name) })
	volume := slices.Contains(names, volumeLink)
	if len(names) > mostOthers || !volume && !inVolume {
		return len(names) == 0, nil
	}
	for _, name := range names {
		if volume && strings.HasPrefix(name, "..") {
			continue
		}
		below, _ := filepath.EvalSymlinks(filepath.Join(dir, name)) // what leads nowhere is on the way to no secret
		if _, onTheWay := gaps[below]; !onTheWay || below == dir || !within(below, dir) {
			return false, nil
		}
		if bare, err := holdsOnly(below, gaps, true); !bare {
			return false, err
		}
	}
	return true, nil
}

func (s *secrets) cover(plan []mount, path string) []mount {
	for _, at := range targets(plan, path) {
		plan = append(plan, mount{Kind: hidden, Target: at, Unreadable: s.who.cannotRead(plan, path), file: identify(path)})
	}
	return plan
}
