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
func namesOfRebuilt(plan []mount) map[mount][]string {
	names := map[mount][]string{}
	for _, m := range plan {
		if dir := cmp.Or(m.Source, m.Target); m.Kind == hidden && (m.Source != "" || dir == settings) {
			names[m], _ = firstNames(dir, -1) // if that fails, any name is new
		}
	}
	return names
}

// Gained fails if the host has added a name to such a folder, which a program that was not traced may have missed. The sandbox is then outdated.
// Unless all is set, a name outside the machine's settings is passed over if no program can have looked for it.
func (c *Sandbox) Gained(all bool) error {
	b := &c.bound
	for m, before := range b.rebuilt {
		dir := cmp.Or(m.Source, m.Target)
		now, _ := firstNames(dir, -1) // one that has gone has gained nothing
		for _, name := range now {
			if !slices.Contains(before, name) && (all || within(dir, settings) || mayHaveMissed(ownFolder(c.dir, m.Target), name)) {
				b.mu.Lock()
				defer b.mu.Unlock()
				b.replaced = errors.New(madeLater(filepath.Join(dir, name)))
				return b.replaced
			}
		}
	}
	return nil
}

// witness is a name that is missed in each rebuilt folder before any program starts.
const witness = ".tess-witness"

// mayHaveMissed asks the kernel's cache of names, which keeps those that were not found too, and drops the oldest first. So nobody
// has looked for a name that it lacks while it still has the witness. A tmpfs keeps no such names, and Linux before 5.12 cannot be asked.
func mayHaveMissed(dir, name string) bool {
	const cached = 0x20 // RESOLVE_CACHED
	folder, err := unix.Open(dir, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return true
	}
	defer unix.Close(folder)
	recall := func(name string) error {
		file, err := unix.Openat2(folder, name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: cached})
		if err == nil {
			_ = unix.Close(file)
		}
		return err
	}
	return !errors.Is(recall(name), unix.EAGAIN) || !errors.Is(recall(witness), unix.ENOENT)
}

func madeLater(path string) string {
	return "the machine made " + path + " after the job's sandbox was built"
}
