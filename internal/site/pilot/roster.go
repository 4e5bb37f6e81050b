package pilot

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A roster is a folder with a link to the folder of each pilot that an account runs on this machine. Their jobs
// have that account's rights, so each pilot must hide the others, and a mount is too large to search for them.
type roster struct {
	dir, link, work string
	err             error // why this pilot could not be listed
	stop            context.CancelFunc
	keeping         sync.WaitGroup
}

// enterRoster lists the pilot that works in the folder work.
func enterRoster(dir, work string) *roster {
	r := &roster{dir: dir, link: filepath.Join(dir, rand.Text()), stop: func() {}}
	if r.work, r.err = filepath.EvalSymlinks(work); r.err == nil {
		r.err = r.enter()
	}
	if r.err != nil {
		return r
	}
	go r.prune() // another pilot's disk may hang
	return r
}

func (r *roster) enter() error {
	if err := os.Mkdir(r.dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var stat unix.Stat_t
	if unix.Lstat(r.dir, &stat) != nil || stat.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR || int(stat.Uid) != os.Geteuid() {
		return fmt.Errorf("%s is not a folder that is private to this account", r.dir)
	}
	if err := os.Symlink(r.work, r.link); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// keep has the pilot stay listed until it leaves. Cleaners of /tmp remove what is old, so it renews the dates
// of all links, killed pilots' too, and soon makes its own again if that goes nonetheless.
func (r *roster) keep(enterEvery, touchEvery time.Duration) {
	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	r.keeping.Go(func() {
		for enter, touch := time.Tick(enterEvery), time.Tick(touchEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-enter:
				_ = r.enter() // it is tried again
			case <-touch:
				r.touch()
			}
		}
	})
}

func (r *roster) touch() {
	if r.enter() == nil { // or the folder may be another's
		for link := range r.entries() {
			_ = unix.Lutimes(link, nil) // its pilot may have left
		}
	}
}

// entries maps the links to their folders.
func (r *roster) entries() map[string]string {
	all := map[string]string{}
	names, _ := os.ReadDir(r.dir) // it may have been cleaned away
	for _, name := range names {
		link := filepath.Join(r.dir, name.Name())
		if work, err := os.Readlink(link); err == nil {
			all[link] = work
		}
	}
	return all
}

// prune removes the links to folders that have gone. It does not look on another FUSE disk, which could keep this process from ever ending.
func (r *roster) prune() {
	disks, _ := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) {
		return !strings.HasPrefix(m.FSType, "fuse") || under(r.work, m.Mountpoint), false
	})
	for link, work := range r.entries() {
		if slices.ContainsFunc(disks, func(m *mountinfo.Info) bool { return under(work, m.Mountpoint) }) {
			continue
		}
		if _, err := os.Lstat(work); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(link) // another pilot may have done it
		}
	}
}

func (r *roster) leave() {
	r.stop()
	r.keeping.Wait()
	_ = os.Remove(r.link) // one that is left is pruned
}
