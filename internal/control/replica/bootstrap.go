package replica

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/control/replica/disk"
)

// Bootstrap makes cfg.Dir the disk of a new group's only member and applies
// cmds, returning their results. It needs Dir, Name, Address and Machines.
func Bootstrap(cfg Config, cmds ...Command) ([]any, error) { return found(cfg, nil, cmds) }

// Restore is Bootstrap with machines that start from a backup. The group is a
// new one, which members of the old one can join only with empty disks.
func Restore(cfg Config, backup io.Reader, cmds ...Command) ([]any, error) {
	return found(cfg, backup, cmds)
}

func found(cfg Config, backup io.Reader, cmds []Command) (results []any, err error) {
	err = offline(cfg, func(d *disk.Disk) error {
		if backup != nil {
			if _, err := d.Stage(backup); err != nil {
				return err
			}
		}
		// A backup's time may be ahead, and would be the same at each restore.
		first := &core.Batch{Now: time.Now().UnixNano(), Rewinds: true}
		for _, c := range cmds {
			first.Commands = append(first.Commands, &core.Command{Tag: uint32(c.Tag), Data: c.Data})
		}
		self := &core.Member{Id: 1 + rand.Uint64N(1<<62), Name: cfg.Name, Address: cfg.Address, Voter: true}
		results, err = d.Found(rand.Uint64()|1, self, backup != nil, first)
		return err
	})
	return results, err
}

// Replay writes a backup of what a state becomes by the entries that follow it, which come in runs, and leaves cfg's machines at that state.
// It shows that state to each of looks, and returns the last entry's position. cfg.Dir must be empty, and is of no use afterwards.
func Replay(cfg Config, state io.Reader, entries iter.Seq2[[]*Entry, error], backup io.Writer, looks ...func(pebble.Reader) error) (at Mark, err error) {
	err = offline(cfg, func(d *disk.Disk) error {
		applied, err := replay(d, cfg, state, entries)
		if err != nil {
			return err
		}
		at = Mark{Group: applied.Membership.GetGroup(), Term: applied.Position.Term, Index: applied.Position.Index}
		s := d.Snapshot()
		defer s.Close()
		for _, look := range looks {
			if err := look(s); err != nil {
				return err
			}
		}
		return disk.Export(s, backup)
	})
	return at, err
}

func replay(d *disk.Disk, cfg Config, state io.Reader, entries iter.Seq2[[]*Entry, error]) (*core.Applied, error) {
	applied, err := d.Stage(state)
	if err != nil {
		return nil, err
	}
	if err := d.Adopt(); err != nil {
		return nil, err
	}
	for run, err := range entries {
		if run = slices.DeleteFunc(run, func(e *Entry) bool { return cfg.Before > 0 && e.GetIndex() >= cfg.Before }); err == nil && len(run) > 0 {
			applied, _, err = d.Apply(&core.Apply{After: applied, Entries: run})
		}
		if err != nil {
			return nil, err
		}
	}
	return applied, nil
}

// offline opens the disk of a member that is not running.
func offline(cfg Config, use func(*disk.Disk) error) error {
	result := make(chan error, 1)
	go func() {
		d, err := openDisk(cfg.withDefaults(), vfs.Default, func(err error) {
			result <- fmt.Errorf("write to %s: %w", cfg.Dir, err)
			select {}
		}, func(error) {}) // the read that finds damage fails
		if err == nil {
			err = errors.Join(surviving(use, d), d.Discard(), d.Close())
		}
		result <- err
	}()
	return <-result
}

// A Poison is the error of a Replay or Salvage that has met an entry which it cannot apply. One with new machines and Config.Before gets all up to there.
type Poison = disk.Poison //nolint:errname // as there

func surviving(use func(*disk.Disk) error, d *disk.Disk) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *Poison:
			err = p
		default:
			panic(p)
		}
	}()
	return use(d)
}

// Export streams the machines' state. After a Barrier, that is a backup with every
// command acknowledged before.
func (r *Replica) Export(w io.Writer) error {
	return r.View(func(state pebble.Reader) error { return disk.Export(state, w) })
}

// Salvage writes a backup from the disk of a member that is not running, for when
// no leader can be elected. It lacks whatever had not reached that member.
func Salvage(cfg Config, w io.Writer) error {
	return offline(cfg, func(d *disk.Disk) error { return d.Salvage(w, cfg.Before) })
}

// CheckBackup reads a backup to its end, and returns the time of its last command.
func CheckBackup(backup io.Reader) (time.Time, error) {
	state, err := disk.Scan(backup, func(_, _ []byte) error { return nil })
	return time.Unix(0, state.GetNow()), err
}
