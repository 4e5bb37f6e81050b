// Package workdir is the folder in which a program works: it puts the sent files there, and knows which of them the program has changed.
package workdir

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// Boxes gives out sandboxes, and keeps the sent files that have been in them. It is safe for concurrent use.
type Boxes struct {
	host  *sandbox.Host
	dir   string
	limit int64
	// Spare, if set, hears with a negative size of the memory of a program that has come to hold half of it, and again when that has ended.
	Spare func(memory int64)

	mu     sync.Mutex
	copies []*workingCopy // oldest first
	serial int
}

// NewBoxes keeps up to limit bytes of sent files in dir.
func NewBoxes(host *sandbox.Host, dir string, limit int64) *Boxes {
	return &Boxes{host: host, dir: dir, limit: limit}
}

// KeepAtMost changes that limit.
func (s *Boxes) KeepAtMost(limit int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limit = limit
}

// A Box is a sandbox, with what was sent to it.
type Box struct {
	*sandbox.Sandbox
	Sent Sent
	// Seen tells what has happened in it, and SeenOfProgram what has since NewProgram.
	Seen, SeenOfProgram func() sandbox.Seen
	// Untraced and NoLoans hold for each of its commands.
	Untraced, NoLoans bool
	// Used is set while it holds what an earlier step of a program that stays up has left.
	Used bool

	home  *Boxes
	user  string
	state Sent // the files of a save, as they were put in
}

// Acquire returns an empty sandbox that is ready to run programs.
func (s *Boxes) Acquire(t sandbox.Tenant) (*Box, error) {
	box, err := s.host.Acquire(t)
	if err != nil {
		return nil, err
	}
	if err := box.Ready(); err != nil {
		s.host.Discard(box)
		return nil, err
	}
	seen := box.Watch()
	return &Box{Sandbox: box, Seen: seen, SeenOfProgram: seen, home: s, user: t.User, state: Sent{}}, nil
}

// NewProgram comes before a program is started.
func (b *Box) NewProgram() { b.SeenOfProgram = b.Watch() }

// Traces reports whether its programs are traced.
func (b *Box) Traces() bool { return b.Sandbox.Traces() && !b.Untraced }

// Signalled reports whether it has had a signal from outside, though that may have been kept from its programs.
func (b *Box) Signalled() bool { return b.Seen().Has(trace.Signalled) }

// Run is the sandbox's.
func (b *Box) Run(ctx context.Context, cmd sandbox.Command) (sandbox.Result, error) {
	cmd.Untraced, cmd.NoLoans = b.Untraced, b.NoLoans
	if spare := b.home.Spare; spare != nil {
		cmd.Grows = func() func() {
			spare(-cmd.Memory)
			return func() { spare(cmd.Memory) }
		}
	}
	return b.Sandbox.Run(ctx, cmd)
}

// Discard ends a sandbox that is not to be used again.
func (b *Box) Discard() { b.home.host.Discard(b.Sandbox) }

// Release keeps the sandbox, in which no program may be running, and its sent files for the user's next job.
func (b *Box) Release() {
	b.keepSent()
	b.home.host.Release(b.Sandbox)
}

// PutSent empties the sandbox, and puts in what was sent, if anything.
func (b *Box) PutSent(bundle *local.Item) (err error) {
	var own *workingCopy
	if b.Sent.fromTree() {
		own, _ = b.takeOut() // what it lacks is copied again
	}
	b.Sent, b.state, b.Used = nil, Sent{}, false
	if err := b.Clear(); err != nil || bundle == nil {
		if own != nil {
			return errors.Join(err, sandbox.RemoveAll(own.dir))
		}
		return err
	}
	defer func() {
		if errors.Is(err, local.ErrDamaged) || fault.OfDisk(err) {
			bundle.Spoil()
		}
	}()
	if tree := bundle.Tree; tree != nil {
		if own == nil {
			own = b.home.takeCopy(b.user, tree)
		}
		b.Sent, err = lend(context.Background(), b.Sandbox, tree, own)
		return err
	}
	work, err := b.OpenWork()
	if err != nil {
		return err
	}
	defer work.Close()
	b.Sent, err = work.unpack(bundle.Stamp)
	return err
}

// workingCopy is a user's sent files, between two steps.
type workingCopy struct {
	user  string
	dir   string
	files Sent
	size  int64
}

// keepSent takes the sent files out of a sandbox in which no program is running.
func (b *Box) keepSent() {
	if !b.Sent.fromTree() {
		return
	}
	c, err := b.takeOut()
	if err == nil {
		c.files, err = prune(c.dir, c.files)
	}
	dropped := []*workingCopy{c}
	if err == nil { // or else the next job makes another
		c.size = c.files.DiskUsed()
		dropped = b.home.keepCopy(c)
	}
	for _, old := range dropped {
		_ = sandbox.RemoveAll(old.dir) // the pilot's exit removes what is left
	}
}

// takeOut moves sent files to a folder of their own. After an error, that folder has only some of them.
func (b *Box) takeOut() (*workingCopy, error) {
	s := b.home
	s.mu.Lock()
	s.serial++
	c := &workingCopy{user: b.user, dir: filepath.Join(s.dir, strconv.Itoa(s.serial)), files: b.Sent}
	s.mu.Unlock()
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return c, err
	}
	if err := b.DateChanges(); err != nil {
		return c, err
	}
	return c, b.Sent.move(b.Work(), c.dir)
}

// keepCopy returns the copies that no longer fit. The newest always does.
func (s *Boxes) keepCopy(c *workingCopy) (dropped []*workingCopy) {
	const mostCopies = 1000
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies = append(s.copies, c)
	var size int64
	for _, other := range s.copies {
		size += other.size
	}
	for len(s.copies) > 1 && (size > s.limit || len(s.copies) > mostCopies) {
		dropped, size, s.copies = append(dropped, s.copies[0]), size-s.copies[0].size, s.copies[1:]
	}
	return dropped
}

// takeCopy removes the user's newest copy that has most of a tree, if there is one.
func (s *Boxes) takeCopy(user string, tree *filetree.Tree) *workingCopy {
	const probes = 64
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, c := range slices.Backward(s.copies) {
		var has, all int64
		for at := 0; c.user == user && at < len(tree.Files); at += len(tree.Files)/probes + 1 {
			f := tree.Files[at]
			all += f.Size
			if c.files[f.Name].key == f.Key {
				has += f.Size
			}
		}
		if c.user == user && 2*has >= all {
			s.copies = slices.Delete(s.copies, i, i+1)
			return c
		}
	}
	return nil
}

// MakeWayFor removes a sent file that a merge might otherwise add to.
func (b *Box) MakeWayFor(result string) error {
	work, err := b.OpenWork()
	if err != nil {
		return err
	}
	defer work.Close()
	return fault.BadName("the output", result, cmp.Or(work.RemoveAll(result), work.Mkdirs(path.Dir(result))))
}
