package hours

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/syntax/units"
)

// OfTask explains a task that has ended. unlogged must have been taken from the Clerk before r was.
func OfTask(r pebble.Reader, unlogged []*Entry, task uint64, submittedMs, endedMs int64) (*api.TaskHours, error) {
	stored, sum := &Sheet{}, sums{}
	if _, err := record.Get(r, taskKeys().U64(task), stored); err != nil {
		return nil, err
	}
	sum.mergeTask(stored, submittedMs)
	unlogged, err := unapplied(r, unlogged)
	for _, e := range unlogged {
		for _, sheet := range e.GetTasks() {
			if sheet.GetTask() == task {
				sum.mergeTask(sheet, submittedMs)
			}
		}
	}
	taken := float64(max(endedMs-submittedMs, 0)) / 1000
	sum.fit(taken)
	return &api.TaskHours{Task: task, TakenS: taken, Causes: causes(&sum, &sums{})}, err
}

// fit makes the causes add up to the time taken. The Clerk hears of things a moment after the log, and so may be a little out either way.
func (s *sums) fit(taken float64) {
	const slackS = 0.1
	counted := s.counted()
	if taken-counted > slackS || counted == 0 {
		s.add(key{kind: Unrecorded}, taken-counted)
		return
	}
	for k := range s.rows {
		s.rows[k] *= taken / counted
	}
}

// counted adds up the causes. It first drops any from which more was moved than had been counted, as after a failover.
func (s *sums) counted() (sum float64) {
	for k, amount := range s.rows {
		if amount <= 0 {
			delete(s.rows, k)
		} else if k.kind.isCause() {
			sum += amount
		}
	}
	return sum
}

// causes lists seconds by cause and place, the largest first.
func causes(seconds, coreS *sums) (list []*api.Spent) {
	largest := func(a, b *api.Spent) int {
		return cmp.Or(cmp.Compare(b.GetSeconds(), a.GetSeconds()), cmp.Compare(a.GetCause(), b.GetCause()), cmp.Compare(a.GetPlace(), b.GetPlace()))
	}
	for kind := Running; kind.isCause(); kind++ {
		name, text, _, _ := kind.words()
		spent := &api.Spent{Cause: name, Text: text, Seconds: seconds.total(kind), CoreS: coreS.total(kind)}
		for k, s := range seconds.rows {
			if k.kind == kind && k.place != "" && kind != Running {
				spent.Places = append(spent.Places, &api.Spent{Cause: name, Place: k.place, Seconds: s, CoreS: coreS.rows[k]})
			}
		}
		if slices.SortFunc(spent.Places, largest); spent.GetSeconds() > 0 {
			list = append(list, spent)
		}
	}
	slices.SortFunc(list, largest)
	return list
}

// Lines tells the notable causes.
func Lines(h *api.TaskHours) (lines []string) {
	for _, c := range api.Notable(h.GetCauses(), h.GetTakenS()) {
		where := c.Where()
		if where != "" {
			where = " (" + where + ")"
		}
		lines = append(lines, fmt.Sprintf("%s, %.0f%%: %s%s", units.Duration(api.Duration(c.GetSeconds())).Human(), 100*c.GetSeconds()/h.GetTakenS(), c.GetText(), where))
	}
	return lines
}
