package queue

import "strings"

// A person's hold on one job is the reason in its History. A job that is blocked stays so, and is held when it would come to wait.

// HeldBy starts the reason for a hold that a person has asked for.
const HeldBy = "held by "

// ByHand reports whether a reason is that of a person's hold.
func ByHand(reason string) bool { return strings.HasPrefix(reason, HeldBy) }

// HeldByHand reports whether a person has held a job, and it has not been released since.
func (v *View) HeldByHand(job uint32) (bool, error) {
	st, err := v.state(job)
	if err != nil || !st.mayBeHeldByHand() {
		return false, err
	}
	h, err := v.history(job, st)
	return ByHand(h.GetReason()), err
}

func (s state) mayBeHeldByHand() bool {
	return s&hasHistory != 0 && (s.phase() == held || s.phase() == blocked)
}

type jobHold struct {
	job    uint32
	reason string
}

// heldByHand lists the jobs of a task for which HeldByHand is true.
func (s *step) heldByHand(t *task) (holds []jobHold) {
	for job, st := range t.states.all() {
		if !st.mayBeHeldByHand() {
			continue
		}
		if reason := s.history(t, job).GetReason(); ByHand(reason) {
			holds = append(holds, jobHold{job, reason})
		}
	}
	return holds
}

// liftHolds forgets who held each job of a task, and returns how many of them are blocked.
func (s *step) liftHolds(t *task) (stillBlocked uint32) {
	for _, h := range s.heldByHand(t) {
		s.noteHold(t, h.job, "")
		if t.states.of(h.job).phase() == blocked {
			stillBlocked++
		}
	}
	return stillBlocked
}

// noteHold puts a person's hold on a job that is blocked or held, or lifts it if reason is empty. It reports whether that is a change.
func (s *step) noteHold(t *task, job uint32, reason string) bool {
	h := s.history(t, job)
	if ByHand(h.GetReason()) == ByHand(reason) {
		return false
	}
	h.Reason = reason
	s.store(t, job, h, t.states.of(job).phase())
	return true
}

// holdNew holds a job that has never run and that the feed has not offered.
func (s *step) holdNew(t *task, job uint32, reason string) {
	to := held
	if t.states.of(job).phase() == blocked {
		to = blocked
	}
	s.store(t, job, &History{Reason: reason}, to)
}
