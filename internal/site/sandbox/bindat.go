package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"example.org/tess/api/softwarepath"
)

// bindAll binds each folder at the path that is its key, and lists those paths. own is as in mount, for the folders that must be rebuilt.
func bindAll(plan []mount, who identity, folders map[string]string, own bool) (_ []mount, paths []string, err error) {
	paths = slices.Sorted(maps.Keys(folders))
	bound := map[string]string{} // each target's folder
	host := slices.Clone(plan)
	for _, at := range paths {
		before := slices.Clone(plan)
		if plan, err = bindAt(plan, who, folders[at], at, own); err != nil {
			return nil, nil, err
		}
		// The host's links may have led two paths together, and a user's folder is no place to make a mount point.
		target := plan[len(plan)-1].Target
		if bound[target] == folders[at] {
			plan = before
			continue
		}
		if slices.ContainsFunc(slices.Collect(maps.Keys(bound)), func(other string) bool { return within(target, other) || within(other, target) }) {
			return nil, nil, fmt.Errorf("cannot show software at %s: on this machine that overlaps its other folder", at)
		}
		for other, folder := range bound {
			if folder == folders[at] && (strays(host, target, other, paths) || strays(host, other, target, paths)) {
				return nil, nil, fmt.Errorf("cannot show software at both %s and %s: a link that led to it now leads elsewhere, so add it again", other, target)
			}
		}
		bound[target] = folders[at]
	}
	return plan, paths, nil
}

// strays reports whether a link has led one of some software's paths to a folder that is not its other one, such as a later version's.
func strays(host []mount, target, other string, paths []string) bool {
	here, err := os.Stat(target)
	if err != nil || slices.Contains(paths, target) {
		return false
	}
	if there, err := os.Stat(other); err == nil {
		return !os.SameFile(here, there)
	}
	// A machine may have the same folder on a disk of another name. But if it shows one folder that holds both places, the other has been removed.
	above := filepath.Dir(other)
	for above != "/" && !within(target, above) {
		above = filepath.Dir(above)
	}
	return filepath.Base(target) != filepath.Base(other) || shown(host, above)
}

// bindAt adds to a plan a folder that is shown at a path of a user's choosing, in place of whatever is there.
func bindAt(plan []mount, who identity, source, target string, own bool) ([]mount, error) {
	var above string // the nearest folder of the host's that exists, if the path lies among the host's files
	if shown(plan, target) {
		existing := target
		resolved, err := filepath.EvalSymlinks(existing)
		for errors.Is(err, fs.ErrNotExist) {
			existing = filepath.Dir(existing)
			resolved, err = filepath.EvalSymlinks(existing)
		}
		if err != nil {
			return nil, fmt.Errorf("cannot show software at %s: %w", target, err)
		}
		// A link on the way would be followed from the host's root while the tree is built.
		rest := strings.TrimPrefix(target, existing)
		target = filepath.Join(resolved, rest)
		if rest != "" && shown(plan, target) {
			above = resolved
		}
	}
	if err := softwarepath.Check(target); err != nil {
		return nil, err
	}
	plan = slices.DeleteFunc(plan, func(m mount) bool { return within(m.Target, target) })
	if above != "" {
		plan = slices.DeleteFunc(plan, func(m mount) bool { return m.Kind == symlink && within(target, m.Target) }) // which leads nowhere on the host
		var err error
		if plan, err = rebuild(plan, who, above, mount{Source: above, Target: above, Own: own}, func(name string) bool { return within(target, filepath.Join(above, name)) }); err != nil {
			return nil, fmt.Errorf("cannot show software at %s: %w", target, err)
		}
	}
	return append(plan, mount{Source: source, Target: target, Shared: true}), nil
}

// rebuild replaces the host's folder dir, which is shown at empty.Target, by an empty one that shows each of its present entries
// but those that are left out. Mount points can be made in that, and what the host adds to dir never appears.
func rebuild(plan []mount, who identity, dir string, empty mount, leftOut func(name string) bool) ([]mount, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	mounts, err := readMounts()
	if err != nil {
		return nil, err
	}
	target := empty.Target
	empty.Kind, empty.file = hidden, identify(dir)
	if over := innermost(plan, target); !over.Shared || over.Target != target { // to name a folder is to open it
		empty.Closed = who.closed(dir)
	}
	if entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return leftOut(e.Name()) }); len(entries) == 0 {
		return append(plan, empty), nil
	}
	planned := map[string]bool{}
	for _, m := range plan {
		planned[m.Target] = planned[m.Target] || m.Kind != hidden
	}
	var kept []mount
	for _, entry := range entries {
		from, at := filepath.Join(dir, entry.Name()), filepath.Join(target, entry.Name())
		if planned[at] {
			continue
		}
		if disk := mounts[from]; disk != nil && entry.IsDir() {
			kept = append(kept, mount{Source: from, Target: at, Entry: true, Apart: true, file: fileID{unix.Mkdev(uint32(disk.Major), uint32(disk.Minor)), uint64(disk.ID), unix.StatxTimestamp{}}}) //nolint:gosec // none is negative
		} else if to, err := os.Readlink(from); err == nil {
			kept = append(kept, mount{Kind: symlink, Source: to, Target: at, name: from})
		} else {
			kept = append(kept, mount{Source: from, Target: at, Entry: true, file: identify(from)})
		}
	}
	return slices.Concat(kept, plan, []mount{empty}), nil // a cover stays on top of its entry
}
