package stock

import (
	"testing"

	"example.org/tess/api"
)

func keepReport(l *Ledger, job uint32) {
	l.Keep(0, &api.Ask{Request: &api.SyncRequest{}}, []*api.Report{{Id: &api.AttemptID{Task: 1, Job: job, Attempt: 1}, Outcome: api.Outcome_OUTCOME_SUCCEEDED}})
}

func owing(jobs uint32) *Ledger {
	l := Open(nil)
	l.Listed(&api.Stock{})
	for job := range jobs {
		keepReport(l, job)
	}
	l.Owe()
	return l
}

func TestADebtIsPaidOnceOneLeaderHasAnsweredForEveryJob(t *testing.T) {
	l := owing(10)
	l.Returned(l.NextPart(4, 1<<20), true)
	late := l.NextPart(4, 1<<20)
	l.Owe()
	l.Returned(late, true)
	l.Returned(l.NextPart(4, 1<<20), false)
	told := map[uint32]int{}
	for l.Owes() {
		part := l.NextPart(4, 1<<20)
		for _, s := range part.Sightings {
			told[s.GetReport().GetId().GetJob()]++
		}
		if !l.Owes() {
			t.Fatal("it was paid before the answer")
		}
		l.Returned(part, true)
	}
	if rest := l.NextPart(4, 1<<20); len(told) != 10 || len(rest.Sightings) > 0 {
		t.Errorf("the second leader was told of %v, and then %v", told, rest.Sightings)
	}
}

func TestNewReportsAndTheDebtShareEachPart(t *testing.T) {
	l := owing(100)
	for job := range uint32(100) {
		keepReport(l, 100+job)
	}
	fresh, part := 0, l.NextPart(10, 1<<20)
	for _, s := range part.Sightings {
		fresh += int(s.GetReport().GetId().GetJob() / 100)
	}
	if fresh != 5 || len(part.Sightings) != 10 {
		t.Errorf("%d of %d are new", fresh, len(part.Sightings))
	}
}
