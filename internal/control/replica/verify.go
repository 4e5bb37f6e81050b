package replica

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// restPerByte is how long the disk is left alone after a reading of the tables, which so takes 4 MB/s at most.
// The time that the reading took is no measure: after one stall, a failing disk would go unread for days.
const restPerByte = 250 * time.Nanosecond

// verify reads every table at the start and from time to time, so that damage
// is found while the other members' copies are whole.
func (r *Replica) verify() {
	for failedBefore := false; ; {
		size, err := r.disk.Verify(r.running)
		rest := max(r.cfg.VerifyEvery(), time.Duration(size)*restPerByte)
		r.verified.Store(err == nil)
		passing := errors.Is(err, syscall.EIO) && !failedBefore
		failedBefore = err != nil
		switch {
		case r.running.Err() != nil:
			return
		case pebble.IsCorruptionError(err) && !passing && len(r.Status().Members) > 1: // a sole member serves what it can
			r.damaged(err)
		case err != nil:
			r.cfg.Logger.Error("cannot read all of this matchmaker's state; check its disk, and take a backup if it is the only one", "error", err)
			rest = r.cfg.VerifyEvery()
		}
		select {
		case <-time.After(rest):
		case <-r.running.Done():
			return
		}
	}
}

// Verified reports whether this member has read all of its state since it started, and found it
// whole the last time, and has no read that hangs.
func (r *Replica) Verified() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.verified.Load() && !r.core.ReadsHang()
}
