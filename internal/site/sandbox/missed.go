package sandbox

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// A folder that is rebuilt lacks what the host adds later, while links elsewhere in the mount may already lead there.
// So a supervisor keeps the host's own folder open, and speaks against a run that misses a name which that has.

// hostFolders has those, by the paths at which they are shown. It reads the ledger of a run.
type hostFolders map[string]*os.File

// openRebuilt must be called before the host's root is dropped.
func openRebuilt(plan []mount) (hostFolders, error) {
	folders := hostFolders{}
	for _, m := range plan {
		if m.Kind != hidden || m.Source == "" {
			continue
		}
		f, err := os.OpenFile(m.Source, unix.O_PATH|unix.O_DIRECTORY, 0)
		if err != nil {
			return nil, err
		}
		folders[m.Target] = f
	}
	return folders, nil
}

func (folders hostFolders) Write(record []byte) (int, error) {
	path, missed := trace.Missed(record)
	if !missed {
		return len(record), nil
	}
	if places, _ := follow(path); len(places) > 0 { // what cannot be followed is the same to the host
		at := places[len(places)-1]
		if dir := folders[filepath.Dir(at)]; dir != nil && unix.Lstat(at, new(unix.Stat_t)) != nil &&
			unix.Fstatat(int(dir.Fd()), filepath.Base(at), new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) == nil {
			raise(trace.FileFailed, madeLater(at))
		}
	}
	return len(record), nil
}

// namesOfRebuilt lists the host's side of each such folder.
func namesOfRebuilt(plan []mount) map[string][]string {
	names := map[string][]string{}
	for _, m := range plan {
		if dir := cmp.Or(m.Source, m.Target); m.Kind == hidden && (m.Source != "" || dir == settings) {
			names[dir], _ = firstNames(dir, -1) // if that fails, any name is new
		}
	}
	return names
}

// Gained fails if the host has added a name to such a folder, which a program that was not traced may have missed. The sandbox is then outdated.
// Unless all is set, it looks only at the machine's settings.
func (c *Sandbox) Gained(all bool) error {
	b := &c.bound
	for dir, before := range b.rebuilt {
		if !all && !within(dir, settings) {
			continue
		}
		now, _ := firstNames(dir, -1) // one that has gone has gained nothing
		if added := slices.DeleteFunc(now, func(name string) bool { return slices.Contains(before, name) }); len(added) > 0 {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.replaced = errors.New(madeLater(filepath.Join(dir, added[0])))
			return b.replaced
		}
	}
	return nil
}

func madeLater(path string) string {
	return "the machine made " + path + " after the job's sandbox was built"
}
