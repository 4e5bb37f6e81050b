package queue

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/record"
)

// Jobs' histories and plans are nearly all of the state, and hardly change once their task has ended. So the leader then writes them
// to the stores, in volumes of consecutive jobs, and logs where they went. A task keeps its Info, its Progress and two bytes for each job.
//
//	in the state: as while the task was open.
//	stored:       a volume is on two stores, and nothing refers to it. If the leader dies now, it is never read.
//	archived:     ArchiveJobs has put a Volume in the records' place. The object never changes, and is named under the task's
//	              prefix, so it goes with the tombstone of the task's outputs and no sooner. Every backup's volumes last as its outputs do.
//
// Invariant: a job's history is the state's if that has one, and otherwise its volume's.
//
// Applying a command never reads a volume, so a history may change only while it is in the state:
//
//   - Every change to one of an ended task goes through amend, which counts it. A volume that was read before is then refused.
//     A digest would not do, since members of different releases may have encoded one record differently.
//   - Those that are known to have a change to come stay in the state, beside their copies. So do removed ones, which are thus found without a volume.
//   - A task's status needs no volume. What --skip-failed counts is noted in the Volume, or stays in the state.
//   - Before single jobs are removed, Recall brings their histories back. A removal that lacks one is refused, for its caller to repeat.
//   - Late news of an archived job changes nothing. A report is stale, and a handout is in no stock, so neither leads to a tombstone.
//
// A reader that cannot get a volume fails with ErrArchived. It never takes the job to have no history.

// recallSize is about the most bytes in one Recall.
const recallSize = 1 << 20

// amend stores the history of a job whose task may have ended.
func (s *step) amend(task uint64, job uint32, h *History) {
	s.Put(jobsKey(task).U32(job), h)
	if s.open[task] == nil && s.format >= formatPast08 {
		r := &Revision{}
		s.Get(revisionKey(task), r)
		s.Put(revisionKey(task), &Revision{Number: r.GetNumber() + 1})
	}
}

// Unarchived calls due with the tasks, from one on, that have jobs to archive and ended by a time, until it returns false.
// It returns the next Counters.archived_below, or 0 if that stays. It has none until amend counts changes.
func Unarchived(r pebble.Reader, from uint64, endedByMs int64, due func(task uint64) bool) (below uint64, err error) {
	counters := &Counters{}
	if _, err := record.Get(r, countersKey(), counters); err != nil || counters.GetVersion() < formatPast08 {
		return 0, err
	}
	unbroken := from <= counters.GetArchivedBelow()
	err = record.Scan(r, infoKey(max(from, counters.GetArchivedBelow())), infoKey(math.MaxUint64), func(key record.Key, _ []byte) (bool, error) {
		task := key.LastU64()
		v, err := Read(r, task)
		if errors.Is(err, record.ErrNotFound) { // a draft
			unbroken = false
			return true, nil
		} else if err != nil {
			return false, err
		}
		if v.Progress.GetArchived() >= v.Info.GetSpan() && v.Progress.unended() == 0 {
			if unbroken {
				below = task + 1
			}
			return true, nil
		}
		if unbroken = false; v.Progress.unended() > 0 || v.Progress.GetEndedMs() > endedByMs {
			// Later tasks are younger still, unless this one was dated by a clock that has been set back since.
			return v.Progress.GetSubmittedMs() <= endedByMs || v.Progress.GetSubmittedMs() > counters.GetNowMs(), nil
		}
		deliveries, err := Deliveries(r, cmp.Or(v.Progress.GetRetryOf(), task))
		return err == nil && (slices.ContainsFunc(deliveries, func(d *Delivery) bool { return !d.GetClosed() }) || due(task)), err
	})
	return below, err
}

// NextVolume reads the next records to archive of a task that Unarchived has named, until its histories or its plans have so many bytes.
// The command is nil if none are left, and otherwise lacks only where the records are stored, if there are any.
func NextVolume(r pebble.Reader, task uint64, volumeSize int) (*ArchiveJobs, *JobRecords, error) {
	v, err := Read(r, task)
	if err != nil || v.Progress.GetArchived() >= v.Info.GetSpan() {
		return nil, nil, err
	}
	volume, records, revision := &Volume{First: v.Progress.GetArchived(), End: v.Info.GetSpan()}, &JobRecords{}, &Revision{}
	if _, err := record.Get(r, revisionKey(task), revision); err != nil {
		return nil, nil, err
	}
	c := &ArchiveJobs{Task: task, Revision: revision.GetNumber(), Volume: volume}
	size := 0
	err = record.Scan(r, plansKey(task).U32(volume.First), plansKey(task).End(), func(key record.Key, plans []byte) (bool, error) {
		records.Plans = append(records.Plans, &Page{Last: key.LastU32(), Plans: slices.Clone(plans)})
		if size += len(plans); size >= volumeSize {
			volume.End = min(volume.End, key.LastU32()+1)
		}
		return size < volumeSize, nil
	})
	if err != nil {
		return nil, nil, err
	}
	size = 0
	err = record.Scan(r, jobsKey(task).U32(volume.First), jobsKey(task).U32(volume.End), func(key record.Key, history []byte) (bool, error) {
		job := key.LastU32()
		records.Histories = append(records.Histories, &JobRecord{Job: job, History: slices.Clone(history)})
		stays, err := v.stays(job, history)
		if stays {
			c.Staying = append(c.Staying, job)
		}
		if size += len(history); size >= volumeSize {
			volume.End = job + 1
		}
		return size < volumeSize, err
	})
	records.Plans = records.Plans[:min(records.page(volume.End-1)+1, len(records.Plans))]
	if err == nil && len(records.Histories)+len(records.Plans) > 0 {
		err = v.noteSteps(volume)
	}
	return c, records, err
}

// stays reports whether a history must stay in the state.
func (v *View) stays(job uint32, history []byte) (bool, error) {
	h := &History{}
	if err := proto.Unmarshal(history, h); err != nil {
		return false, err
	}
	if h.GetRemoved() || h.GetSkippedTooMany() || v.Info.GetDelivery().GetDropCopies() && h.output() != nil && !h.GetDropped() {
		return true, nil
	}
	return AwaitsSalvage(v.r, v.ID, job)
}

func (s *step) archiveJobs(c *ArchiveJobs) error {
	task, volume, revision := c.GetTask(), c.GetVolume(), &Revision{}
	if volume == nil {
		s.counters.ArchivedBelow = max(s.counters.GetArchivedBelow(), c.GetArchivedBelow())
		return nil
	}
	p := s.progressOf(task)
	if p == nil {
		return notFound(task)
	}
	if s.Get(revisionKey(task), revision); s.open[task] != nil || p.GetArchived() != volume.GetFirst() || revision.GetNumber() != c.GetRevision() {
		return record.Refuse(record.ErrConflict, "task %d has changed since its records were read", task)
	}
	from := volume.GetFirst()
	for _, staying := range append(slices.Clip(c.GetStaying()), volume.GetEnd()) {
		if from < staying {
			s.DeleteBetween(jobsKey(task).U32(from), jobsKey(task).U32(staying))
		}
		from = staying + 1
	}
	s.DeleteBetween(plansKey(task).U32(volume.GetFirst()), plansKey(task).U32(volume.GetEnd()))
	if p.GetStocked() {
		s.DeleteAll(stockKeys(task))
	}
	if volume.GetStored() != nil {
		s.Put(volumeKeys(task).U32(volume.GetEnd()-1), volume)
	}
	s.change(task, func(p *Progress) { p.Archived, p.Stocked = volume.GetEnd(), false })
	return nil
}

// Recalls returns the commands that must come before a removal of some jobs.
func (c Chain) Recalls(jobs []uint32) (recalls []*Recall, _ error) {
	size := recallSize
	for _, v := range c {
		for _, job := range slices.Compact(slices.Sorted(slices.Values(jobs))) {
			if away, err := v.isAway(job); err != nil {
				return nil, err
			} else if !away {
				continue
			}
			history, err := v.volumes.archivedHistory(job)
			if err != nil {
				return nil, err
			}
			if size += len(history); size >= recallSize {
				recalls, size = append(recalls, &Recall{}), len(history)
			}
			last := recalls[len(recalls)-1]
			last.Histories = append(last.Histories, &JobRecord{Task: v.ID, Job: job, History: history})
		}
	}
	return recalls, nil
}

// isAway reports whether a job has a history that only a volume holds.
func (v *View) isAway(job uint32) (bool, error) {
	if job >= v.Progress.GetArchived() {
		return false, nil
	}
	st, err := v.state(job)
	if err != nil || st&hasHistory == 0 {
		return false, err
	}
	history, err := record.Bytes(v.r, jobsKey(v.ID).U32(job))
	return history == nil && err == nil, err
}

// away lists those of some jobs for which isAway holds.
func (s *step) away(task uint64, jobs ...uint32) []uint32 {
	if s.progressOf(task).GetArchived() == 0 {
		return nil
	}
	v, err := Read(s.Batch, task)
	if s.Check(err); err != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(jobs), func(job uint32) bool {
		away, err := v.isAway(job)
		s.Check(err)
		return !away
	})
}

// recall leaves alone a history that is in the state, since that may have changed.
func (s *step) recall(c *Recall) {
	for _, r := range c.GetHistories() {
		if len(s.away(r.GetTask(), r.GetJob())) > 0 {
			s.Set(jobsKey(r.GetTask()).U32(r.GetJob()), r.GetHistory())
		}
	}
}

func (s *step) checkRecalled(task uint64, jobs []uint32) error {
	if away := s.away(task, jobs...); len(away) > 0 {
		return record.Refuse(record.ErrFull, "the record of job %d.%d has just moved to the stores", task, away[0])
	}
	return nil
}
