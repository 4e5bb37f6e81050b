package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A mount stays with the folder that it was made of. If the host puts another in its place and removes
// the first, programs find an empty folder where the host has never had one.

// boundFolders notices that. It is safe for concurrent use.
type boundFolders struct {
	mu sync.Mutex
	folders
	far      folders            // on disks that may hang
	rebuilt  map[mount][]string // the names in each folder that is not shown whole
	looked   time.Time
	replaced error
}

// folders are some of the host's, as they were when the sandbox was built.
type folders struct {
	was   map[string]inode  // by the host's path
	links map[string]string // likewise, their texts
	files map[string]string // where those lead that lead to a file
}

func newFolders() folders {
	return folders{map[string]inode{}, map[string]string{}, map[string]string{}}
}

// An inode is not given to another file while a mount holds it.
type inode struct{ device, number uint64 }

// subvolume is the number of the root of each btrfs subvolume, which has a device of its own.
const subvolume = 256

// inodeAt asks no server about a disk that has been mounted at path.
func inodeAt(path string) (_ inode, folder bool, err error) {
	var s unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, unix.AT_NO_AUTOMOUNT|unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_TYPE, &s)
	return inode{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino}, s.Mode&unix.S_IFMT == unix.S_IFDIR, err
}

// watch notes the folders that a plan binds, and the links that lead into them. A network's disk may hang, so its own root,
// which nobody can replace, is not looked at. That of the sandbox's folder dir counts as local.
func (b *boundFolders) watch(plan []mount, dir string) error {
	mounts, err := readMounts()
	if err != nil {
		return err
	}
	far, onTop := mounts.farDisks(dir), map[string]mount{}
	for _, m := range plan {
		onTop[m.Target] = m
	}
	own, _, _ := inodeAt(dir) // no file is on device 0
	local := func(path string, at inode) bool {
		if at.device == own.device || unix.Major(at.device) != 0 {
			return true
		}
		_, disk := resolveNear(path, far, nil)
		return disk == ""
	}
	b.folders, b.far, b.rebuilt = newFolders(), newFolders(), namesOfRebuilt(plan)
	for _, m := range onTop {
		if m.Kind != readOnly || m.Apart || !m.Entry && !m.Shared {
			continue
		}
		if at, folder, err := inodeAt(m.Source); err == nil && folder && local(m.Source, at) {
			b.was[m.Source] = at
		} else if err == nil && folder && far[m.Source] == "" {
			b.far.was[m.Source] = at
		}
	}
	for _, m := range plan {
		switch {
		case !filepath.IsAbs(m.name):
		case m.Kind == symlink:
			b.watchLink(plan, m, far)
		default:
			if now, disk := resolveNear(m.name, far, b.links); disk == "" && now != m.Source { // since it was planned
				b.replaced = errReplaced(m.name)
			} else if disk != "" && far[now] == "" {
				if now, _ = resolveNear(m.name, nil, b.far.links); now != m.Source {
					b.replaced = errReplaced(m.name)
				}
			}
		}
	}
	return nil
}

// watchLink notes an entry that is a link, if programs may find by it a folder that the host can empty, or a file that it can take away.
func (b *boundFolders) watchLink(plan []mount, link mount, far map[string]string) {
	end := link.Source
	if !filepath.IsAbs(end) {
		end = filepath.Dir(link.name) + "/" + end
	}
	end, disk := resolveNear(end, far, nil)
	if disk == "" {
		if _, folder, err := inodeAt(end); err != nil {
			return
		} else if !folder { // one that is bound itself stays
			if slices.ContainsFunc(targets(plan, end), func(at string) bool { return innermost(plan, at).Source != end }) {
				b.links[link.name], b.files[link.name] = link.Source, end
			}
			return
		}
	}
	bound := func(m mount) bool { _, folder := b.was[m.Source]; return folder && within(m.Source, end) }
	if len(targets(plan, end)) > 0 || slices.ContainsFunc(plan, bound) {
		b.links[link.name] = link.Source
	}
}

func errReplaced(path string) error {
	return fmt.Errorf("the machine's folder %s was replaced during the run, which may have found it empty", path)
}

// Outdated returns an error once the host has replaced a folder that the sandbox shows, or a link to one, or a link to a file
// that has gone. The answer may be as old as maxAge. One that was only removed does not count. It may be called during Run.
// Networks' disks are asked only if maxAge is 0.
func (c *Sandbox) Outdated(maxAge time.Duration) error {
	b := &c.bound
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.replaced != nil || time.Since(b.looked) < maxAge {
		return b.replaced
	}
	b.looked, b.replaced = time.Now(), b.look()
	if b.replaced == nil && maxAge == 0 && len(b.far.was)+len(b.far.links) > 0 {
		var replaced error
		done := make(chan struct{})
		go func() {
			defer close(done)
			replaced = b.far.look()
		}()
		if b.replaced = errFarSilent; closedWithin(done, new(2*c.killTicks), killTick) {
			b.replaced = replaced
		}
	}
	return b.replaced
}

var errFarSilent = hostFault{errors.New("a network disk of this machine does not answer, so a folder on it may have been replaced during the run")}

func (b *folders) look() (replaced error) {
	for path, was := range b.was {
		if now, _, err := inodeAt(path); err == nil && now != was && (now.device == was.device || now.number == subvolume && was.number == subvolume) {
			replaced = errReplaced(path)
		}
	}
	for path, was := range b.links {
		if file, ok := b.files[path]; ok {
			if _, _, err := inodeAt(file); err == nil { // the sandbox's own link still leads there
				continue
			}
		}
		if now, err := os.Readlink(path); now != was && (err == nil || errors.Is(err, unix.EINVAL)) { // or it is no link now
			replaced = errReplaced(path)
		}
	}
	return replaced
}
