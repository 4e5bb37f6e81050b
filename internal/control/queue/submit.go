package queue

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/record"
)

// MaxOpenTasks bounds the memory that small tasks can take, which the limits on jobs alone would not.
const MaxOpenTasks = 1_000_000

// MaxOpenTasksPerUser leaves half of them to the others. The leader keeps it before the log, so a few more may slip in together.
const MaxOpenTasksPerUser = MaxOpenTasks / 2

// submit logs part or all of a task. Until it is sealed a task is a draft, which nothing else can see.
// Every check is made on the first part, to refuse early, and again at the seal, where it counts.
func (s *step) submit(c *Submit) Result {
	id, info := c.GetDraft(), c.GetInfo()
	if id != 0 {
		info = &Info{}
		if !s.Get(infoKey(id), info) || s.progressOf(id) != nil {
			return Result{Err: record.Refuse(record.ErrFull, "the submission was interrupted: send it again")}
		}
	}
	if c.GetAbandon() {
		s.dropDraft(id, info)
		return Result{}
	}
	if id == 0 || c.GetSeal() != nil {
		if earlier := s.earlier(info); earlier.Err != nil || earlier.Repeat {
			return earlier
		}
		if err := cmp.Or(s.checkNamed(info), delivering{s}.checkNew(info), s.checkRoom(info, c.GetMaxQueued(), c.GetMaxQueuedPerUser())); err != nil {
			return Result{Err: err}
		}
	}
	if err := s.checkSeeds(info.GetUser(), c.GetSeal()); err != nil {
		return Result{Err: err}
	}
	if c.GetSeal() != nil && count(s.overtaken(info, c.GetSeal())) != int(info.GetTakesOver()) {
		return Result{Err: record.Refuse(record.ErrFull, "some jobs of task %d have just ended", info.GetRetryOf())}
	}
	if id == 0 {
		s.counters.Tasks++
		id = s.counters.GetTasks()
		if c.GetSeal() == nil {
			info.DraftAge = s.age
			s.Put(infoKey(id), info)
			s.Set(draftTimer.key(s.age, id), nil)
		}
	} else if c.GetSeal() != nil {
		s.Delete(draftTimer.key(info.GetDraftAge(), id))
	}
	for _, page := range c.GetPages() {
		s.Set(plansKey(id).U32(page.GetLast()), page.GetPlans())
	}
	if c.GetSeal() != nil {
		s.seal(id, info, c.GetSeal())
		s.inherit(id, c.GetInherited())
	}
	return Result{ID: id, Count: info.GetTotal()}
}

func (s *step) dropDraft(id uint64, info *Info) {
	s.Delete(infoKey(id))
	s.Delete(draftTimer.key(info.GetDraftAge(), id))
	s.DeleteAll(plansKey(id))
}

func (info *Info) keyed() record.Key {
	return keyedKey(cmp.Or(info.GetSubmitter(), info.GetUser()), info.GetKey())
}

func (s *step) earlier(info *Info) Result {
	var k Keyed
	if info.GetKey() == "" || !s.Get(info.keyed(), &k) {
		return Result{}
	}
	return k.answer(info.GetKey(), info.GetDigest())
}

func (k *Keyed) answer(key string, digest []byte) Result {
	if !bytes.Equal(k.GetDigest(), digest) {
		return Result{Err: record.Refuse(record.ErrConflict, "key %q belongs to task %d, which is not the same as this one: choose another key", key, k.GetTask())}
	}
	return Result{ID: k.GetTask(), Count: k.GetTotal(), Repeat: true}
}

// checkNamed refuses a task that names anything removed, so that clean-up cannot race a submission.
func (s *step) checkNamed(info *Info) error {
	for _, upload := range info.uploads() {
		for _, object := range objects(upload) {
			if _, _, err := s.reservation(info.GetUser(), object, info.GetRetryOf() != 0 || info.GetMerges() != ""); err != nil {
				return err
			}
		}
	}
	for _, source := range info.GetSources() {
		p := s.progressOf(source)
		if p == nil {
			return sourceRemoved(source)
		}
		if seen, checked := info.GetSourceRemovals()[source]; checked && seen != p.GetRemovals() {
			return record.Refuse(record.ErrFull, "some outputs of task %d have just been removed", source)
		}
	}
	for _, awaited := range info.GetAwaits() {
		if s.progressOf(awaited) == nil {
			return notFound(awaited)
		}
	}
	for _, object := range info.GetReadUploads() {
		if !s.Get(uploadKey(uploadID(object)), &Reservation{}) {
			return record.Refuse(record.ErrTooEarly, "an uploaded dataset or the software that it needs has been removed")
		}
	}
	if original := info.GetRetryOf(); original != 0 {
		p := s.progressOf(original)
		if p == nil {
			return notFound(original)
		}
		if len(p.GetRetries()) != int(info.GetEarlierRetries()) {
			return record.Refuse(record.ErrTooEarly, "task %d has just been retried by another request: see `tess status %d`", original, original)
		}
	}
	return nil
}

func notFound(task uint64) error {
	return record.Refuse(record.ErrNotFound, "there is no task %d: see `tess status`", task)
}

// Room returns the limits on a submission of so many jobs, and why it would be refused now, so that the leader can shed load
// without using the log.
func (q *Queue) Room(user string, jobs uint32, s *api.Settings) (all, perUser uint64, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	all, perUser = s.GetMaxQueued(), s.GetMaxQueuedPerUser()
	if open := q.user(user).tasks; open >= MaxOpenTasksPerUser {
		return all, perUser, record.Refuse(record.ErrFull, "%s has %d unfinished tasks, which is the limit: put more jobs in each", user, open)
	}
	return all, perUser, q.checkRoom(&Info{User: user, Total: jobs}, all, perUser)
}

// Unended counts the jobs that have not ended.
func (q *Queue) Unended() uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.unended
}

func (q *Queue) checkRoom(info *Info, all, perUser uint64) error {
	jobs, mine := uint64(info.GetTotal()-info.GetTakesOver()), q.user(info.GetUser()).unended
	switch {
	case perUser > 0 && jobs > perUser || all > 0 && jobs > all:
		return record.Refuse(record.ErrInvalid, "the task has %d jobs, and a user may have at most %d unfinished: split it",
			jobs, min(cmp.Or(perUser, all), cmp.Or(all, perUser)))
	case perUser > 0 && mine+jobs > perUser:
		return record.Refuse(record.ErrFull, "%s has %d unfinished jobs, and %d more would pass the limit of %d", info.GetUser(), mine, jobs, perUser)
	case all > 0 && q.unended+jobs > all:
		return record.Refuse(record.ErrFull, "the queue has %d unfinished jobs, and %d more would pass its limit of %d", q.unended, jobs, all)
	case len(q.open) >= MaxOpenTasks:
		return record.Refuse(record.ErrFull, "the queue has %d unfinished tasks, which is its limit", len(q.open))
	}
	return nil
}

func (info *Info) uploads() []*api.Upload {
	var uploads []*api.Upload
	for _, u := range []*api.Upload{info.GetSpec().GetBundle(), info.GetSpec().GetImage()} {
		if u != nil {
			uploads = append(uploads, u)
		}
	}
	return uploads
}

func (s *step) register(files ...*api.File) []uint64 { return catalog.Register(&s.Txn, "", files...) }

// claim keeps an upload for as long as a task uses it, and returns the catalogue's id for its one member.
func (s *step) claim(u *api.Upload) uint64 {
	if u == nil {
		return 0
	}
	for _, object := range objects(u) {
		s.use(object, +1)
	}
	return s.register(MemberFile(u.GetStored(), u.GetManifest().GetMembers()[0]))[0]
}

// MemberFile is the catalogue entry for a member of a stored object.
func MemberFile(stored *api.Stored, m *api.Member) *api.File {
	return &api.File{Object: stored.GetObject(), Path: m.GetName(), Size: m.GetSize(), Hash: m.GetHash()}
}

func (s *step) seal(id uint64, info *Info, seal *Seal) {
	spec := info.GetSpec()
	s.giveSeeds(info, seal)
	info.SubmittedMs, info.Bundle, info.Image = s.now, s.claim(spec.GetBundle()), s.claim(spec.GetImage())
	s.Put(infoKey(id), info)
	s.Set(openKeys().U64(id), nil)
	s.Set(listKeys(info.GetUser()).U64(^id), nil)
	s.Set(listKeys("").U64(^id), nil)
	if info.Reuses() {
		s.Set(recipeKeys(info.GetRecipe()).U64(^id), nil)
	}
	s.Set(waitTimer.key(s.age, id), nil)
	if info.GetKey() != "" {
		s.Put(info.keyed(), &Keyed{Task: id, Digest: info.GetDigest(), Total: info.GetTotal(), Intent: info.GetIntent()})
	}
	overtaken := s.overtaken(info, seal)
	if info.GetRetryOf() != 0 {
		s.change(info.GetRetryOf(), func(p *Progress) { p.Retries = append(p.Retries, id) })
	}
	t := s.admit(id, info, &Progress{
		Waiting: info.GetTotal(), SinceMs: s.now, SinceAge: s.age, TimerAge: s.age, Trusted: spec.GetNoHold(),
		Name: spec.GetName(), User: info.GetUser(), RetryOf: info.GetRetryOf(), SubmittedMs: s.now,
		Awaits: info.GetAwaits(), MaySkip: info.GetMaySkip(), RerunsCancelled: info.GetRerunsCancelled(), Priority: info.GetPriority(),
		KeepMs: info.GetKeepMs(),
	})
	if spec.GetNeedsVerdict() && info.GetRetryOf() == 0 {
		t.progress.Verdict = &api.Verdict{State: api.VerdictPending}
	}
	if !spec.GetPrivate() {
		t.progress.Readers = without(info.GetGroups(), info.GetHiddenFrom())
	}
	s.arrange(t, seal)
	s.takeOver(t, seal, overtaken)
	delivering{s}.sealed(t, info)
	s.feed.add(Change{Kind: TaskRunnable, Task: t.Task, Waiting: t.progress.GetWaiting()})
}

// arrange puts the jobs of a task that has just been admitted in their first phases.
func (s *step) arrange(t *task, seal *Seal) {
	t.markAbsent(seal.GetAbsent())
	for job := range uint32(len(seal.GetBlocked())) * 8 {
		if Bits(seal.GetBlocked()).has(job) {
			s.move(t, job, blocked)
		}
	}
	if len(t.progress.GetAwaits()) > 0 {
		s.moveAll(t, blocked, waiting)
	}
	s.touch(t)
}

// overtaken yields the jobs that a retry would take from the tasks before it, where they have not ended.
func (s *step) overtaken(info *Info, seal *Seal) iter.Seq[jobOf] {
	earlier, unused := s.earlierJobs(info), Bits(seal.GetAbsent())
	return func(yield func(jobOf) bool) {
		for j, at := range earlier {
			if !at.ended() && !unused.has(j.job) && !yield(j) {
				return
			}
		}
	}
}

// earlierJobs yields all that a retry must look at to find those. The tasks are the ones of now, and their jobs are read as they are yielded.
// Each is gone through as far as it has jobs.
func (s *step) earlierJobs(info *Info) iter.Seq2[jobOf, phase] {
	var chain []*task
	if original := info.GetRetryOf(); info.GetTakesOver() > 0 {
		for _, id := range append([]uint64{original}, s.progressOf(original).GetRetries()...) {
			if t := s.open[id]; t != nil {
				chain = append(chain, t)
			}
		}
	}
	return func(yield func(jobOf, phase) bool) {
		for _, t := range chain {
			for job, st := range t.states.all() {
				if job >= info.GetSpan() {
					break
				}
				if !yield(jobOf{t, job}, st.phase()) {
					return
				}
			}
		}
	}
}

func count[T any](items iter.Seq[T]) (n int) {
	for range items {
		n++
	}
	return n
}

// takeOver cancels jobs where they were, so that each can commit only in the retry t.
func (s *step) takeOver(t *task, seal *Seal, jobs iter.Seq[jobOf]) {
	cancel := &Control{Action: Control_ACTION_CANCEL, By: fmt.Sprint("retry ", t.ID)}
	for old := range jobs {
		hold := old.task.progress.GetHold()
		if seal.GetKeepsJobHolds() && !ByHand(hold) {
			hold = ""
		}
		if Bits(seal.GetHeld()).has(old.job) {
			t.progress.Hold = cmp.Or(t.progress.GetHold(), hold)
			switch waits := t.states.of(old.job).phase() == waiting; {
			case hold != "" && waits:
				s.move(t, old.job, held)
			case hold == "" && (waits || seal.GetKeepsJobHolds()):
				s.holdNew(t, old.job, s.history(old.task, old.job).GetReason())
			}
		}
		if at := old.task.states.of(old.job).phase(); at == waiting || at == running {
			s.controlJob(old.task, old.job, at, cancel)
		} else { // a task of millions is cancelled without a record for each job
			s.move(old.task, old.job, cancelled)
		}
	}
}

// Bits is a set of job numbers.
type Bits []byte

// Add puts a job in the set.
func (b *Bits) Add(job uint32) {
	for int(job/8) >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[job/8] |= 1 << (job % 8)
}

func (b Bits) has(job uint32) bool { return int(job/8) < len(b) && b[job/8]&(1<<(job%8)) != 0 }

func without(groups, others []string) []string {
	return slices.DeleteFunc(slices.Clone(groups), func(g string) bool { return slices.Contains(others, g) })
}

// HideLike keeps a task from those of its groups that may not see another.
func (i *Info) HideLike(other *Progress) {
	if !i.GetSpec().GetPrivate() {
		i.HiddenFrom = without(i.GetGroups(), other.GetReaders())
	}
}
