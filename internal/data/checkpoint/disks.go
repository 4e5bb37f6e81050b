package checkpoint

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/tess/internal/platform/durable"
)

// A server finds saves on all of its disks, and puts new ones on one. If a disk fails or hangs, the server takes a new incarnation and
// no longer vouches for what is there, so its peers make other copies as if it had been lost. It still offers those to a job that resumes.

const (
	partsSuffix = "-parts"
	// hungLooks is how many looks a probe may take. They are counted so that a process which was frozen does not blame its disk.
	hungLooks = 5
)

var errHangs = errors.New("it hangs")

// A Disk is a further one of a cache's.
type Disk struct {
	Dir    string          // for saves, which need not exist
	Loaded <-chan struct{} // closed once Room may be called
	Room   func() Room     // returns nil if the disk cannot be used
}

type disk struct {
	Disk
	room    Room        // set before scanned is
	scanned atomic.Bool // or found to be of no use
	touched atomic.Bool // by a put, since the last probe
	ailment atomic.Pointer[error]
	// A job's lock is held while one of its files takes or loses its name. That may hang, which the index's lock must not.
	names [64]sync.Mutex
}

func (d *disk) well() bool { return d.ailment.Load() == nil }

func (d *disk) lockNames(j job) (unlock func()) {
	mu := &d.names[(j.task+uint64(j.job+j.piece))%uint64(len(d.names))]
	mu.Lock()
	return mu.Unlock
}

// A folder is where one saveDir has files on one disk.
type folder struct {
	dir string
	*disk
}

// probe does not count a full disk as failing, since that loses nothing.
func (d *disk) probe() error {
	f, err := os.CreateTemp(d.Dir, "arriving-")
	if err == nil {
		_, err = f.WriteString("probe")
		err = errors.Join(err, durable.Sync(f), f.Close(), os.Remove(f.Name()))
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil
	}
	return err
}

// takeUp finds what a further disk holds, if it has loaded.
func (s *service) takeUp(d *disk) (err error) {
	select {
	case <-d.Loaded:
	default:
		return nil
	}
	if d.room = d.Room(); d.room != nil {
		for v, dir := range map[*saveDir]string{s.saveDir: d.Dir, s.parts: d.Dir + partsSuffix} {
			if failure := v.scanFolder(folder{dir, d}, s.began); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	d.scanned.Store(err == nil)
	return err
}

// mayHoldMore reports whether a disk has yet to be looked through.
func (s *service) mayHoldMore() bool {
	return slices.ContainsFunc(s.disks, func(d *disk) bool { return !d.scanned.Load() && d.well() })
}

// examine leaves an idle disk alone.
func (s *service) examine(d *disk) error {
	if !d.scanned.Load() {
		return s.takeUp(d)
	}
	if d.touched.Swap(false) || !d.well() || s.saveDir.holdsOn(d) || s.parts.holdsOn(d) {
		return d.probe()
	}
	return nil
}

// watchDisk runs until ctx ends.
func (s *service) watchDisk(ctx context.Context, d *disk) {
	outcome := make(chan error, 1)
	for looks := 0; ; {
		select {
		case <-ctx.Done():
			return
		case err := <-outcome:
			looks = 0
			s.judge(d, err)
		case <-time.After(max(s.node.Directory().Lease()/10, 2*time.Second)):
			if looks++; looks == 1 {
				go func() { outcome <- s.examine(d) }()
			} else if looks > hungLooks {
				s.judge(d, errHangs)
			}
		}
	}
}

// judge takes what ails a disk, or nil.
func (s *service) judge(d *disk, err error) {
	if err == nil {
		d.ailment.Store(nil)
		return
	}
	if d.ailment.Swap(&err) == nil {
		s.node.Log.Warn("a disk of saves is set aside", "folder", d.Dir, "error", err)
		s.incarnation.Store(new(rand.Text()))
	}
	if s.saveDir.currentHome().disk == d && s.moving.TryLock() {
		go func() { // the next may hang too
			defer s.moving.Unlock()
			s.moveHome()
		}()
	}
}

func (s *service) moveHome() {
	for _, d := range s.disks {
		if d.scanned.Load() && d.room != nil && d.well() && errors.Join(durable.MkdirAll(d.Dir, 0o700), durable.MkdirAll(d.Dir+partsSuffix, 0o700)) == nil {
			s.saveDir.setHome(folder{d.Dir, d})
			s.parts.setHome(folder{d.Dir + partsSuffix, d})
			return
		}
	}
}

func (s *service) diskProblems() (problems []string) {
	for _, d := range s.disks {
		if err := d.ailment.Load(); err != nil {
			problems = append(problems, fmt.Sprintf("the disk of its saves in %s is set aside, and they count as no copies: %s", d.Dir, oneLine(*err)))
		}
	}
	return problems
}

func (v *saveDir) currentHome() folder {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.home
}

func (v *saveDir) setHome(f folder) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.home = f
}

func (v *saveDir) holdsOn(d *disk) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.held[d] > 0
}

// ailsWithLater reports whether a later save of the job is on a disk that ails. That one is no copy, yet this one would give way to it.
func (v *saveDir) ailsWithLater(j job, version Version) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(v.jobs[j], func(s *saved) bool { return s.compare(version) > 0 && !s.on.well() })
}

// unlock ends a change to the index, and then deletes the files that have left it. Those on a disk that ails wait until it is well.
func (v *saveDir) unlock() {
	var due []saved
	for d, all := range v.trash {
		if d.well() {
			due = append(due, all...)
			delete(v.trash, d)
		}
	}
	v.mu.Unlock()
	for _, s := range due {
		done := s.on.lockNames(s.job)
		if again, ok := v.find(s.job, s.Version); !ok || again.on != s.on {
			_ = os.Remove(s.on.path(s.job, s.Version)) // or the next start finds it
		}
		done()
	}
}

func (v *saveDir) find(j job, version Version) (_ saved, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s := v.entry(j, version); s != nil {
		return *s, true
	}
	return saved{}, false
}

// entry needs v.mu.
func (v *saveDir) entry(j job, version Version) *saved {
	for _, s := range v.jobs[j] {
		if s.Version == version {
			return s
		}
	}
	return nil
}
