package queue

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// What a job's finished pieces and saved steps have printed lies only in their parts and saves, which go when the job ends.
// So a cancellation files each job that has begun, with its parts, and the leader copies those logs to the stores.
//
//	filed:    the job is cancelled. Its saves and parts are kept as if it were not.
//	salvaged: the logs that could be found belong to the attempts that printed them, and the rest may go.
//
// Invariant: nothing is told to drop a cancelled job's progress before its logs are stored, or known to be gone.
// The file is in the log, so a new leader carries on.

func salvageKeys() record.Key { return record.Key("qy") } // + task + job: Salvage

func salvageKey(task uint64, job uint32) record.Key { return salvageKeys().U64(task).U32(job) }

// fileSalvage takes over the parts of a job that is being cancelled.
func (s *step) fileSalvage(t *task, job uint32, h *History) {
	if len(h.GetRuns()) > 0 {
		s.Put(salvageKey(t.ID, job), &Salvage{Task: t.ID, Job: job, Parts: h.parts(), SinceMs: s.now})
	}
	if len(h.GetPieces()) > 0 {
		h.Pieces = nil
		s.Put(jobsKey(t.ID).U32(job), h)
	}
}

func (s *step) salvaged(c *Salvaged) {
	for _, done := range c.GetJobs() {
		task, job := done.GetTask(), done.GetJob()
		filed, h := &Salvage{}, &History{}
		if !s.Get(salvageKey(task, job), filed) {
			continue
		}
		s.Delete(salvageKey(task, job))
		for _, part := range filed.GetParts() {
			if part.GetRegion() == "" {
				s.tombstone(api.AttemptObject(filed.maker(part)))
			}
		}
		s.Get(jobsKey(task).U32(job), h)
		for i := range h.GetRuns() {
			for _, logs := range done.GetLogs() {
				s.keepLastLogs(h, i, logs)
			}
		}
	}
}

func (f *Salvage) maker(part *api.Part) *api.AttemptID {
	return &api.AttemptID{Task: f.GetTask(), Job: f.GetJob(), Piece: part.GetPiece(), Attempt: part.GetAttempt()}
}

// AwaitsSalvage reports whether a job is filed.
func AwaitsSalvage(r pebble.Reader, task uint64, job uint32) (bool, error) {
	return record.Get(r, salvageKey(task, job), &Salvage{})
}

// An Unsalvaged is a job that is filed, as it was in a snapshot.
type Unsalvaged struct {
	*Salvage
	User   string
	Pieces []*api.BegunPiece // where it may have logs, each under the id of an attempt that has none
	// Stopping is set if some of those attempts were running at the cancellation, so that their pilots may yet store fuller logs.
	Stopping bool
}

// ReadUnsalvaged returns up to so many of the filed jobs that come after one, which may be nil.
func ReadUnsalvaged(r pebble.Reader, after *Salvage, most int) (jobs []*Unsalvaged, _ error) {
	from := salvageKey(after.GetTask(), after.GetJob()).End()
	return jobs, record.Each(r, from, salvageKeys().End(), func(_ record.Key, filed *Salvage) (bool, error) {
		h, p := &History{}, &Progress{}
		if _, err := record.Get(r, jobsKey(filed.GetTask()).U32(filed.GetJob()), h); err != nil {
			return false, err
		}
		_, err := record.Get(r, progressKey(filed.GetTask()), p)
		u := &Unsalvaged{Salvage: filed, User: p.GetUser()}
		if !h.GetRemoved() {
			u.locate(h.GetRuns())
		}
		jobs = append(jobs, u)
		return len(jobs) < most, err
	})
}

// locate finds each piece's part, or else its saves since the last attempt that stored logs as it failed.
func (u *Unsalvaged) locate(runs []*Run) {
	settled, saved := map[uint32]bool{}, map[uint32]*api.BegunPiece{}
	for _, run := range slices.Backward(runs) {
		a := run.GetAttempt()
		id, piece := a.GetId(), a.GetId().GetPiece()
		part := slices.IndexFunc(u.GetParts(), func(p *api.Part) bool { return p.GetPiece() == piece })
		switch {
		case part >= 0:
			if u.maker(u.Parts[part]).Key() == id.Key() {
				u.Pieces = append(u.Pieces, &api.BegunPiece{Id: id, Part: u.Parts[part]})
			}
		case settled[piece], run.Racer(), run.LeftNothing(), a.GetStored().GetObject() == api.LastLogsObject(id):
		case a.GetStored() != nil && saved[piece] == nil:
			settled[piece] = true
		case a.GetUsage().GetSaves() > 0 || run.Untold():
			if saved[piece] == nil {
				saved[piece] = &api.BegunPiece{Id: id}
				u.Pieces, u.Stopping = append(u.Pieces, saved[piece]), u.Stopping || run.LacksLogs() && a.GetEndedMs() >= u.GetSinceMs()
			}
			if saved[piece].Oldest = id.GetAttempt(); !slices.Contains(saved[piece].GetRegions(), a.GetRegion()) {
				saved[piece].Regions = append(saved[piece].Regions, a.GetRegion())
			}
		}
	}
}
