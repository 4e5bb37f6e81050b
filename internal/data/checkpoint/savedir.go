package checkpoint

import (
	"bufio"
	"container/list"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/node"
)

const (
	// A file is named for its task, job, attempt, serial and hash. That of any piece but the first starts with piecePrefix, and a handout's with handoutPrefix.
	nameFormat    = "v1-%d-%d-%d-%d-%s"
	piecePrefix   = "piece%d-"
	handoutPrefix = "handout%d-"
	// A job keeps the newest save of this many attempts: the live ones, two in a race, and the one before.
	keptAttempts = 3
	// mostJobs bounds the memory and the files that tiny saves take.
	mostJobs = 250_000
	// spareLimits is an empty store's spare room, in limits.
	spareLimits = 9
)

var (
	errPastLimit = errors.New("past this server's limit")
	errNoDisk    = errors.New("this server's disk for checkpoints has failed or hangs")
	errFull      = errors.New("this server's room for checkpoints, which grows with its --size, is full of other jobs' last saves")
)

// Room is the disk space that checkpoints share with a cache's blocks.
type Room interface {
	Reserve(bytes int64) error
	Release(bytes int64)
}

// job is a whole job, one piece of it, or one handout.
type job struct {
	task       uint64
	job, piece uint32
	handout    uint64
}

type saved struct {
	job
	Version
	on       folder
	size     int64 // of its file
	record   int64 // where in that its record is, if it has one and that is known
	reserved int64 // from the room: its size, unless it was found on disk with no room for it
	at       time.Time
	finished bool      // see Client.Finished
	unproved bool      // it was found on disk, and has not been read through since
	proved   time.Time // when all of it was last verified
	claimed  bool      // a later save has been, or is being, appended to its file
	in       *list.List
	place    *list.Element
}

// saveDir keeps each checkpoint in a file that is named for it, and gets that name only once whole.
// It and its name are synced first, since the save before it is then deleted, and a region's caches may all lose power together.
// An earlier release's save or part may be torn after a power cut, which its loader finds out, and prove before it counts as a copy.
type saveDir struct {
	limit  int64
	sync   func(*os.File) error
	rename func(from, to string) error // durably
	// spare, if set, is the free room from which saves of over half the limit may borrow.
	spare func() int64
	// keepsLast keeps a job's last save from giving way before it has been handed over.
	keepsLast bool
	crowded   atomic.Bool // a save has been refused for want of room, or one is very old

	mu      sync.Mutex // never held over a call to a disk
	home    folder     // for new saves
	held    map[*disk]int
	trash   map[*disk][]saved // for unlock to delete
	jobs    map[job][]*saved  // in attempt order
	last    list.List         // each job's best save, oldest first
	handed  list.List         // but for those that the stores have, or whose jobs have finished
	outdone list.List         // the others, which are only to fall back on
	wanted  int64             // room for want of which saves were refused
	used    int64             // with the saves that are still arriving
	outsize int64             // the same, for those in the spare room
	widest  int64             // the most spare room that there has been, with those saves left out
}

func newSaveDir(dir string, limit int64, room Room) *saveDir {
	return &saveDir{
		limit: limit, sync: durable.Sync, rename: durable.Rename, home: folder{dir, &disk{Disk: Disk{Dir: dir}, room: room}},
		widest: spareLimits * limit, held: map[*disk]int{}, trash: map[*disk][]saved{}, jobs: map[job][]*saved{},
	}
}

// scan takes up all the saves that are on disk, even past the limit or the room, which only keep new ones out. It comes before any other call.
// None is dated after began, whatever the clock has done.
func (v *saveDir) scan(began time.Time) error {
	v.home.scanned.Store(true)
	if err := durable.MkdirAll(v.home.dir, 0o700); err != nil {
		return err
	}
	return v.scanFolder(v.home, began)
}

func (v *saveDir) scanFolder(in folder, began time.Time) error {
	entries, err := os.ReadDir(in.dir)
	if err != nil {
		return err
	}
	var found []*saved
	for _, e := range entries {
		s, hash := &saved{on: in, claimed: true}, ""
		fields := []any{&s.piece, &s.task, &s.job.job, &s.Attempt, &s.Serial, &hash}
		_, badName := fmt.Sscanf(e.Name(), piecePrefix+nameFormat, fields...)
		if badName != nil {
			_, badName = fmt.Sscanf(e.Name(), nameFormat, fields[1:]...)
		}
		if badName != nil {
			fields[0] = &s.handout
			_, badName = fmt.Sscanf(e.Name(), handoutPrefix+nameFormat, fields...)
		}
		info, gone := e.Info()
		if errors.Join(badName, gone, s.Hash.UnmarshalText([]byte(hash))) != nil {
			if node.CopyForm.MatchString("checkpoints/" + e.Name()) { // unfinished, or of another format
				_ = os.Remove(filepath.Join(in.dir, e.Name()))
			}
			continue
		}
		s.size, s.at, s.unproved, s.finished = info.Size(), info.ModTime(), true, info.Mode().Perm() == finishedMode
		found = append(found, s)
	}
	slices.SortFunc(found, func(a, b *saved) int { return a.at.Compare(b.at) })
	for _, s := range found {
		s.at = began.Add(-max(began.Sub(s.at), 0)) // which is on the monotonic clock, and so safe from later steps too
		if v.usedBytes()+s.size <= v.limit && in.room.Reserve(s.size) == nil {
			s.reserved = s.size
		}
		v.mu.Lock()
		v.count(s.size, +1)
		v.add(s)
		v.unlock()
	}
	v.mu.Lock()
	v.widest += v.outsize // the limit was set by the room beside them
	v.mu.Unlock()
	return nil
}

func (f folder) path(j job, version Version) string {
	name := fmt.Sprintf(nameFormat, j.task, j.job, version.Attempt, version.Serial, version.Hash)
	if j.piece > 0 {
		name = fmt.Sprintf(piecePrefix, j.piece) + name
	}
	if j.handout != 0 {
		name = fmt.Sprintf(handoutPrefix, j.handout) + name
	}
	return filepath.Join(f.dir, name)
}

// put keeps a save. Other jobs' last saves give way to it only if the stores have them or, without keepsLast, if they are from before stale.
func (v *saveDir) put(j job, version Version, m *parcel.Manifest, r io.Reader, stale time.Time) error {
	// A save arrives beside the one that it replaces, so new jobs must leave room for that.
	var margin int64
	if len(v.versions(j)) == 0 {
		margin = max(m.Size, v.limit/8)
	}
	home := v.currentHome()
	if home.touched.Store(true); !home.well() || v.ailsWithLater(j, version) {
		return errNoDisk
	}
	if err := v.reserve(home.room, j, m.Size, margin, stale); err != nil {
		return err
	}
	f, err := os.CreateTemp(home.dir, "arriving-")
	if err != nil {
		v.release(home.room, m.Size)
		return err
	}
	out := bufio.NewWriterSize(f, int(min(m.Size, 256<<10)))
	if err = errors.Join(m.Copy(out, r), out.Flush()); err == nil {
		err = v.sync(f)
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = v.keep(f.Name(), &saved{job: j, Version: version, on: home, size: m.Size, reserved: m.Size, proved: time.Now()}, func() {})
	}
	if err != nil {
		_ = os.Remove(f.Name())
		v.release(home.room, m.Size)
	}
	return err
}

// keep names a file for its save, and files that. It calls named in between, with v.mu.
func (v *saveDir) keep(file string, s *saved, named func()) error {
	done := s.on.lockNames(s.job)
	err := v.rename(file, s.on.path(s.job, s.Version))
	v.mu.Lock()
	defer v.unlock()
	if done(); err == nil {
		s.at = time.Now()
		named()
		v.add(s)
	}
	return err
}

// reserve makes room for a save of job j and a margin. The job's own last save stays, in case this one fails.
func (v *saveDir) reserve(room Room, j job, size, margin int64, stale time.Time) error {
	if size > v.limit/2 {
		return v.reserveOutsize(j, size)
	}
	v.mu.Lock()
	full := func() bool { return v.used+size+margin > v.limit || len(v.jobs) >= mostJobs && v.jobs[j] == nil }
	for full() && v.outdone.Len() > 0 {
		v.remove(v.outdone.Front().Value.(*saved))
	}
	giveWay := func(l *list.List, may func(*saved) bool) {
		for e := l.Front(); e != nil && full() && may(e.Value.(*saved)); {
			s := e.Value.(*saved)
			e = e.Next()
			if s.job != j {
				v.remove(s)
			}
		}
	}
	giveWay(&v.handed, func(*saved) bool { return true })
	giveWay(&v.last, func(s *saved) bool { return !v.keepsLast && !s.at.After(stale) })
	fits := !full()
	if fits {
		v.count(size, +1)
	} else if v.keepsLast {
		v.wanted = min(max(v.wanted+size, v.used+size+margin-v.limit), v.limit)
	}
	v.unlock()
	if !fits {
		v.crowded.Store(true)
		return errFull
	}
	err := room.Reserve(size)
	if err != nil {
		v.crowded.Store(true)
		v.mu.Lock()
		v.count(size, -1)
		v.mu.Unlock()
	}
	return err
}

// mostOutsize is the largest save that j may now keep in so much spare room. Such saves take at most half of it once each has
// replaced the one before, so there is room for their successors and for outputs. It needs v.mu.
func (v *saveDir) mostOutsize(j job, spare int64) int64 {
	var replaced int64
	if all := v.jobs[j]; len(all) > 0 && all[len(all)-1].size > v.limit/2 {
		replaced = all[len(all)-1].size
	}
	// The room that is measured on a disk is less by the saves, and that under a --size is not.
	return min(spare, min((spare-v.outsize)/2, v.widest/2-v.outsize)+replaced)
}

func (v *saveDir) reserveOutsize(j job, size int64) error {
	var spare int64
	if v.spare != nil {
		spare = v.spare()
	}
	v.mu.Lock()
	defer v.unlock()
	v.widest = max(v.widest, spare) // the disk may have grown since the limit was set
	for len(v.jobs[j]) > 1 && size > v.mostOutsize(j, spare) && size <= spare+v.outsize {
		spare += v.jobs[j][0].size
		v.remove(v.jobs[j][0])
	}
	if most := v.mostOutsize(j, spare); size > most {
		return fmt.Errorf("a checkpoint of %d bytes is %w of %d, which grows with its --size", size, errPastLimit, max(most, v.limit/2))
	}
	v.count(size, +1)
	return nil
}

// count needs v.mu.
func (v *saveDir) count(size, sign int64) {
	if v.spare != nil && size > v.limit/2 {
		v.outsize += sign * size
	} else {
		v.used += sign * size
	}
}

func (v *saveDir) release(room Room, size int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.count(size, -1)
	room.Release(size)
}

// add files a save whose room is reserved, and drops what it supersedes, or it if it came late. It needs v.mu.
func (v *saveDir) add(s *saved) {
	v.held[s.on.disk]++
	all := v.jobs[s.job]
	i, known := slices.BinarySearchFunc(all, s.Attempt, func(s *saved, attempt uint32) int { return int(s.Attempt) - int(attempt) })
	if known && all[i].Version == s.Version { // a repeat, which has taken the same file's place, or is on another disk
		old := all[i]
		v.free(old)
		old.on, old.size, old.reserved, old.unproved = s.on, s.size, s.reserved, s.unproved
		old.record, old.proved = s.record, s.proved
		return
	}
	var loser *saved
	if known {
		loser = all[i]
		if loser.Serial > s.Serial {
			loser = s
		}
	} else if len(all) == keptAttempts {
		loser = all[0]
		if i == 0 {
			loser = s
		}
	}
	if s.moveTo(&v.last); s.finished {
		s.moveTo(&v.handed)
	}
	v.jobs[s.job] = slices.Insert(all, i, s)
	if loser != nil {
		v.remove(loser)
	}
	all = v.jobs[s.job]
	for _, o := range all[:len(all)-1] {
		o.moveTo(&v.outdone)
	}
	// mostOutsize has counted an earlier attempt's save as replaced.
	for v.outsize > v.widest/2 && len(v.jobs[s.job]) > 1 && v.jobs[s.job][0].size > v.limit/2 && !s.unproved {
		v.remove(v.jobs[s.job][0])
	}
}

func (s *saved) moveTo(l *list.List) {
	if s.in == l {
		return
	}
	if s.in != nil {
		s.in.Remove(s.place)
	}
	s.in, s.place = l, l.PushBack(s)
}

// remove needs v.mu, and unlock to follow. A load that has the file open is not disturbed.
func (v *saveDir) remove(s *saved) {
	s.in.Remove(s.place)
	v.jobs[s.job] = slices.DeleteFunc(v.jobs[s.job], func(o *saved) bool { return o == s })
	if len(v.jobs[s.job]) == 0 {
		delete(v.jobs, s.job)
	}
	v.free(s)
}

func (v *saveDir) free(s *saved) {
	v.count(s.size, -1)
	s.on.room.Release(s.reserved)
	v.held[s.on.disk]--
	v.trash[s.on.disk] = append(v.trash[s.on.disk], *s)
}

func (v *saveDir) versions(j job) (versions []Version) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, s := range v.jobs[j] {
		versions = append(versions, s.Version)
	}
	return versions
}

// best returns the newest save of a job's newest attempt.
func (v *saveDir) best(j job) (s saved, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if all := v.jobs[j]; len(all) > 0 {
		return *all[len(all)-1], true
	}
	return s, false
}

func (v *saveDir) open(j job, version Version) (*opened, error) {
	s, ok := v.find(j, version)
	if !ok {
		return nil, os.ErrNotExist
	}
	return openSave(s.on.path(j, version), version.Hash, s.record)
}

// discard drops the job's saves up to an attempt's. A stale attempt cannot take its successor's.
func (v *saveDir) discard(j job, attempt uint32) {
	v.mu.Lock()
	defer v.unlock()
	for len(v.jobs[j]) > 0 && v.jobs[j][0].Attempt <= attempt {
		v.remove(v.jobs[j][0])
	}
}

func (v *saveDir) expire(before time.Time) {
	v.mu.Lock()
	defer v.unlock()
	for _, l := range []*list.List{&v.last, &v.handed} {
		for e := l.Front(); e != nil && e.Value.(*saved).at.Before(before); e = l.Front() {
			for j := e.Value.(*saved).job; len(v.jobs[j]) > 0; {
				v.remove(v.jobs[j][0])
			}
		}
	}
}

func (v *saveDir) holdsOlder(than time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc([]*list.Element{v.last.Front(), v.handed.Front()}, func(e *list.Element) bool {
		return e != nil && e.Value.(*saved).at.Before(than)
	})
}

func (v *saveDir) usedBytes() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.used + v.outsize
}
