package tail

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
	"example.org/tess/internal/platform/pebbleio"
)

// A folder has the state, as TailParts, and numbered segments with the TailAppends in the order in which they were taken.
// Nothing is overwritten: reading them again makes the same decisions. The names carry the format.
const (
	stateFile   = "state.v1"
	segmentName = "%016x.v1"

	segmentSize = 1 << 20
	// leastEntries is how many bytes of entries may gather behind even the smallest state.
	leastEntries = 4 << 20
)

// A Disk is a Chain with its files. It is not safe for concurrent use, and must be closed and opened again after any error but a refusal.
type Disk struct {
	fs        vfs.FS
	dir       string
	chain     *Chain
	stateSize int64
	segments  []segment // oldest first
	current   vfs.File  // the last of them, if this run has made it

	bookmark vfs.File
	reached  *api.TailPoint // the last entry, or a later one that damage has taken
	ledMs    int64
}

type segment struct {
	number uint64
	size   int64
	top    *api.TailPoint // the group and index of its furthest entry
}

func (s *segment) note(m *api.TailAppend) {
	if top := m.After.At(0, m.After.GetIndex()+uint64(len(m.Entries))); len(m.Entries) > 0 && top.Compare(s.top) > 0 {
		s.top = top
	}
}

// Open reads a folder, which need not exist. What is damaged counts as never written, as on an old disk, and Standing says so.
func Open(files vfs.FS, dir string) (*Disk, error) {
	d := &Disk{fs: files, dir: dir, chain: new(Chain).Revive(rand.Uint64() | 1)}
	if err := errors.Join(files.MkdirAll(dir, 0o700), d.sync(files.PathDir(dir)), d.sync(dir)); err != nil {
		return nil, err
	}
	names, err := files.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	if slices.Contains(names, stateFile) {
		d.stateSize, err = d.load(stateFile, func(r io.Reader) error {
			return eachRecord(r, func(p *api.TailPart) bool {
				if p.GetStanding().GetBase() != nil {
					d.chain.Rebase(p.Standing)
				}
				return false
			})
		})
	}
	for _, name := range names {
		var s segment
		if _, notOurs := fmt.Sscanf(name, segmentName, &s.number); notOurs != nil || err != nil {
			continue
		}
		s.size, err = d.load(name, func(r io.Reader) error {
			err := eachRecord(r, func(m *api.TailAppend) bool { d.chain.take(m); s.note(m); return true })
			if last := d.chain.Standing().Last; err != nil && !errors.Is(err, errCutOff) && last != nil {
				d.reach(last.At(last.Term, last.Index+1)) // at least, whatever a power cut has left of the bookmark
			}
			return err
		})
		d.segments = append(d.segments, s)
	}
	if slices.Contains(names, bookmarkFile) {
		_, _ = d.load(bookmarkFile, d.readBookmark) // as after a power cut
	}
	return d, err
}

// load syncs what it reads, since a process that was killed may have left it in memory only.
func (d *Disk) load(name string, read func(io.Reader) error) (size int64, err error) {
	f, err := d.fs.OpenReadWrite(d.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	_ = read(f) // a segment that a crash cut off ends so too
	return info.Size(), f.Sync()
}

func (d *Disk) path(name string) string { return d.fs.PathJoin(d.dir, name) }

func (d *Disk) segmentPath(s segment) string { return d.path(fmt.Sprintf(segmentName, s.number)) }

func (d *Disk) sync(dir string) error {
	f, err := d.fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Close releases the open files.
func (d *Disk) Close() {
	if d.bookmark != nil {
		d.bookmark.Close()
		d.bookmark = nil
	}
	if d.current != nil {
		d.current.Close() // all that counts has been synced
		d.current = nil
	}
}

// Standing describes what is held.
func (d *Disk) Standing() *api.TailStanding {
	s := d.chain.Standing()
	s.LedMs = d.ledMs
	s.Damaged = d.forgot() || s.Base == nil && (d.stateSize > 0 || slices.ContainsFunc(d.segments, func(s segment) bool { return s.top != nil }))
	return s
}

func (d *Disk) entriesSize() (size int64) {
	for _, s := range d.segments {
		size += s.size
	}
	return size
}

// entriesLimit keeps the states that a leader sends to half the bytes of its log.
func (d *Disk) entriesLimit() int64 { return max(leastEntries, 2*d.stateSize) }

// nextState is the room that the next state may take, if all the entries have added to it.
func (d *Disk) nextState() int64 { return d.stateSize + d.entriesSize() }

// Headroom is how much more of the disk may come to be needed: the entries at their limit, some more, and the next state.
func (d *Disk) Headroom() int64 {
	return max(d.entriesLimit()-d.entriesSize(), 0) + d.entriesLimit()/2 + d.nextState()
}

// Weigh corrects an acknowledgement by the bytes that the disk has free, of so many. A store leaves the headroom free of objects, and
// twice this margin. What is left when the log has eaten into that is for the entries that remove outputs, and no state may take it.
func (d *Disk) Weigh(ack *api.TailAck, free, total int64) {
	margin := min(max(total/400, 8<<20), 2<<30)
	ack.Short, ack.WantsState = free < d.Headroom()+margin, ack.WantsState && free > d.nextState()+margin/2
}

// Refused reports whether an error of Append or Rebase has left the Disk fit for use.
func Refused(err error) bool { return errors.Is(err, errFenced) || errors.Is(err, errGap) }

// Append takes messages, and syncs them together. Those before one that is refused are kept.
func (d *Disk) Append(messages ...*api.TailAppend) (*api.TailAck, error) {
	var records []byte
	var refusal error
	var written segment
	ack, forgot := new(api.TailAck), d.forgot()
	for _, m := range messages {
		changed, err := d.chain.Append(m)
		if refusal = err; err != nil {
			break
		}
		if changed {
			written.note(m)
			if records, err = appendRecord(records, m); err != nil {
				return nil, err
			}
		}
		ack.Appends, ack.Held = ack.Appends+1, m.After.GetIndex()+uint64(len(m.Entries))
	}
	if len(records) > 0 {
		if err := d.write(records, written.top); err != nil {
			return nil, err
		}
		if !forgot || !d.forgot() { // a leader may also take entries back
			d.reached = d.chain.Standing().Last
			d.writeBookmark()
		}
	}
	ack.WantsState = d.entriesSize() > d.entriesLimit()
	return ack, refusal
}

func (d *Disk) write(records []byte, top *api.TailPoint) error {
	fresh := d.current == nil || d.segments[len(d.segments)-1].size >= max(segmentSize, d.entriesLimit()/64)
	if fresh {
		var err error
		// Each segment says all that is known besides entries, so that earlier ones can go.
		if records, err = appendRecord(records, &api.TailAppend{Leader: d.chain.leader, Committed: d.chain.committed}); err != nil {
			return err
		}
		if err := d.addSegment(); err != nil {
			return err
		}
	}
	s := &d.segments[len(d.segments)-1]
	if _, err := d.current.WriteAt(records, s.size); err != nil {
		if fresh { // or each try on a full disk would leave a file
			err = errors.Join(err, d.fs.Remove(d.segmentPath(*s)))
		}
		return err
	}
	if err := d.current.SyncData(); err != nil {
		// The kernel may go on showing bytes that it will never write, and report no second error.
		_, _ = d.current.WriteAt(make([]byte, recordHead), s.size)
		return err
	}
	s.size += int64(len(records))
	if top.Compare(s.top) > 0 {
		s.top = top
	}
	if fresh {
		return d.prune()
	}
	return nil
}

func (d *Disk) addSegment() (err error) {
	d.Close()
	var next segment
	if n := len(d.segments); n > 0 {
		next.number = d.segments[n-1].number + 1
	}
	if d.current, err = d.fs.OpenReadWrite(d.segmentPath(next), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	d.segments = append(d.segments, next)
	return d.sync(d.dir)
}

// prune deletes the segments that have no entry past the state, but for the current one.
func (d *Disk) prune() (err error) {
	if d.current == nil {
		return nil
	}
	newest, base := d.segments[len(d.segments)-1].number, d.chain.base
	d.segments = slices.DeleteFunc(d.segments, func(s segment) bool {
		spent := s.number != newest && s.top.Compare(base.At(0, base.GetIndex())) <= 0
		if spent {
			err = errors.Join(err, d.fs.RemoveAll(d.segmentPath(s)))
		}
		return spent
	})
	return err
}

// Rebase puts the state that Receive has synced in the place of the last.
func (d *Disk) Rebase(head *api.TailStanding) error {
	if news, err := d.chain.MayRebase(head.Leader, head.Base); !news {
		return errors.Join(err, d.fs.Remove(d.path(incoming)))
	}
	info, err := d.fs.Stat(d.path(incoming))
	if err != nil {
		return err
	}
	if err := errors.Join(d.fs.Rename(d.path(incoming), d.path(stateFile)), d.sync(d.dir)); err != nil {
		return err
	}
	d.chain.Rebase(head)
	d.stateSize = info.Size()
	return d.prune()
}

// Drop disowns the state and the entries, for a Reading at base that has found damage. The leader then sends a new state.
// The files stay until it has, since there may be no leader, and the disk may read again.
func (d *Disk) Drop(base *api.TailPoint) {
	if base.Compare(d.chain.base) == 0 {
		d.Close() // nothing that follows damage in a segment can be read
		d.chain = &Chain{leader: d.chain.leader, committed: d.chain.committed, life: d.chain.life, vouched: d.chain.vouched}
	}
}

// A Reading is what a Disk held at one time. It may be used while the Disk goes on.
type Reading struct {
	chain *Chain
	files []vfs.File // the state, and then the segments
}

// Read begins a Reading, which the caller closes.
func (d *Disk) Read() (*Reading, error) {
	r := &Reading{chain: d.chain.Clone()}
	if d.chain.base == nil {
		return r, nil
	}
	paths := []string{d.path(stateFile)}
	for _, s := range d.segments {
		paths = append(paths, d.segmentPath(s))
	}
	for _, path := range paths {
		f, err := d.fs.Open(path)
		if errors.Is(err, fs.ErrNotExist) { // Each will say if it was needed
			continue
		} else if err != nil {
			r.Close()
			return nil, err
		}
		pebbleio.Uncache(f, 0, 0)
		r.files = append(r.files, f)
	}
	return r, nil
}

// Standing describes what Each will give.
func (r *Reading) Standing() *api.TailStanding { return r.chain.Standing() }

// Close releases the files.
func (r *Reading) Close() {
	for _, f := range r.files {
		f.Close()
	}
}

// Each gives the state's pieces and then the entries, or fails.
func (r *Reading) Each(give func(*api.TailPart) error) (err error) {
	if r.chain.base == nil {
		return nil
	}
	whole, index := false, r.chain.base.Index
	for i, f := range r.files {
		// Damage to what is needed shows as a lack at the end.
		if i == 0 {
			_ = eachRecord(f, func(p *api.TailPart) bool {
				if whole = p.End; p.Standing == nil {
					err = give(p)
				}
				return err == nil && !whole
			})
		} else if whole && err == nil {
			_ = eachRecord(f, func(m *api.TailAppend) bool {
				if entries := r.chain.Next(m, index); len(entries) > 0 {
					index += uint64(len(entries))
					err = give(&api.TailPart{Entries: entries})
				}
				return err == nil
			})
		}
	}
	if err == nil && (!whole || index != r.chain.last) {
		return errDamaged
	}
	return err
}
