package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/tess/internal/control/replica/core"
)

// A Mark is a committed point in a group's history.
type Mark = core.Mark

// Mark returns the newest point that this member has applied as leader. On
// others only Group is set, which is 0 until an empty disk has been admitted.
func (r *Replica) Mark() Mark {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Mark()
}

// Lacks reports whether m is proof of another history of this leader's group.
func (r *Replica) Lacks(ctx context.Context, m Mark) (bool, error) {
	lacks := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.core.Lacks(m)
	}
	if !lacks() {
		return false, nil
	}
	// It may be a later leader's, of whom this one has yet to hear.
	term := r.Mark().Term
	if err := r.Barrier(ctx); err != nil {
		return false, err
	}
	proof := lacks()
	if r.Mark().Term != term {
		return false, ErrNotLeader
	}
	return proof, nil
}

// Small reports whether the group has so few voters that all their disks may have been put back together.
func (r *Replica) Small() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Small()
}

// FewVoters reports whether the group would be Small after a start.
func (r *Replica) FewVoters() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.FewVoters()
}

// AlwaysSmall reports whether the group is Small, and did not get so by removing members.
func (r *Replica) AlwaysSmall() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.AlwaysSmall()
}

// Outdate stops the member, for a sign that its history is not the grid's. From
// then on its disk takes no part, until it has been replaced with the others' state.
func (r *Replica) Outdate(sign string) { r.do(func() { r.core.Outdate(sign) }) }

// yieldedMark follows the folder's name in that of one whose history has been given up.
const yieldedMark = ".yielded-"

// keepYielded copies the database to a folder that is laid out as a member's, so that Salvage can read it.
func (r *Replica) keepYielded() error {
	kept := r.cfg.Dir + yieldedMark + time.Now().UTC().Format(stampLayout)
	if err := r.disk.CopyTo(r.fs.PathJoin(kept, r.fs.PathBase(r.cfg.Dir))); err != nil {
		return errors.Join(fmt.Errorf("keep the history that it gives up: %w", err), r.fs.RemoveAll(kept))
	}
	r.cfg.Logger.Warn("this matchmaker keeps the history that it gives up. `tess admin backup FILE --dir` can read it; delete it if nothing is missed", "old", kept)
	return nil
}

// end stops the member for the core's reason. The caller holds mu.
func (r *Replica) end(reason error) {
	if !errors.Is(reason, core.ErrOutdated) {
		r.stop(reason)
		return
	}
	r.useDisk(func() error {
		err := r.disk.MarkOutdated()
		if err == nil {
			r.stop(reason)
		}
		return err
	})
}
