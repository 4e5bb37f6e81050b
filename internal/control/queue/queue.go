// Package queue is the deterministic machine that holds tasks, jobs and attempts.
//
// Memory holds a byte for each job of an open task and the history of each running job. It belongs to the apply
// path alone: readers work from a snapshot of the database, and the dispatcher follows a feed of changes, so
// neither can slow the log.
package queue

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// Tag is the machine's name in the log and the first byte of its keys.
const Tag = 'q'

const (
	version = 1 // of the first records, and of most commands before release 0.7
	// Each of these is the format at which the release in its name stops.
	formatPast05 = 3
	formatPast06 = 4
	formatPast07 = 5
	formatPast08 = 6 // the least that this build writes
	formatPast09 = 7
)

// A Queue is the machine.
type Queue struct {
	seedsAwaited atomic.Bool // see SeedsAwaited. It is no part of the state.

	mu       sync.Mutex
	counters *Counters
	open     map[uint64]*task
	spenders map[spenderID]*spender
	trees    map[uint64]*task // the open ones that are merges
	waiters  index[uint64]    // by the tasks that they await
	unended  uint64           // jobs of all users
	awaiting uint64           // of those, the ones that wait for other tasks
	depth    Depth
	feed     feed

	groupQuotas *GroupQuotas // nil until what groups store is counted

	outputReaders index[uint64] // by the tasks whose outputs they read
	uploadReaders index[string] // by the uploads that they read, as datasets or software
}

// New returns the machine to register under Tag.
func New() *Queue { return &Queue{} }

// Result is what applying a command gives its proposer.
type Result struct {
	Err      error             // a refusal, of one of record's kinds
	Verdicts []Verdict         // of a Batch
	ID       uint64            // of a task, draft or reservation
	Count    uint32            // jobs submitted or changed
	More     bool              // a Sweep may have left timers that are due
	Repeat   bool              // ID is an earlier task with the same key
	Dataset  *api.Dataset      // that was removed
	Software *api.SoftwareInfo // that was added or removed
	Files    []uint64          // that were registered
}

// Encode marshals a command for the log.
func Encode(c *Command) ([]byte, error) {
	c.Version = max(c.format(), formatPast08)
	return proto.Marshal(c)
}

// EncodeBatch marshals the dispatcher's command. Applying it gives a Result with a verdict for each operation.
func EncodeBatch(ops []*Op, s *api.Settings) ([]byte, error) {
	return Encode(&Command{Kind: &Command_Batch{&Batch{Ops: ops, OutputQuotaBytes: s.GetOutputQuotaBytes(), KeepUntold: true}}})
}

// step is the application of one command.
type step struct {
	*Queue
	record.Txn
	now     int64 // Unix milliseconds; only ever shown, since timers run on the age
	age     int64
	format  uint32 // of the records, once the command has been applied
	touched []*task
	spent   []*spender
	decoded []jobOf
}

// Apply executes a command and returns a Result.
func (q *Queue) Apply(b *pebble.Batch, now time.Time, cmd []byte) (any, error) {
	var c Command
	if err := proto.Unmarshal(cmd, &c); err != nil {
		return nil, fmt.Errorf("decode queue command: %w", err)
	}
	if v := c.GetVersion(); v != version && (v < formatPast05 || v > formatPast09) || c.GetKind() == nil {
		return nil, fmt.Errorf("the log has a queue command of format %d that this build does not know: %w", c.GetVersion(), record.ErrNewer)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.feed.applying = true
	s := &step{Queue: q, Txn: record.Txn{Batch: b}, now: now.UnixMilli(), age: q.counters.GetAge(), format: max(q.counters.GetVersion(), c.GetVersion())}
	var result Result
	switch kind := c.GetKind().(type) {
	case *Command_Batch:
		result.Verdicts = s.batch(kind.Batch)
	case *Command_PieceBatch:
		result.Verdicts = s.batch(kind.PieceBatch)
	case *Command_Submit:
		result = s.submit(kind.Submit)
	case *Command_Start:
		result.Err = s.start(kind.Start)
	case *Command_Register:
		result.Files = s.register(kind.Register.GetFiles()...)
	case *Command_Control:
		result.Count, result.Err = s.controlOnce(kind.Control)
	case *Command_Reserve:
		result.ID, result.Err = s.reserve(kind.Reserve)
	case *Command_Keep:
		result.Err = s.keep(kind.Keep)
	case *Command_Bill:
		result.Err = books{s}.bill(kind.Bill)
	case *Command_Abandon:
		s.abandon(kind.Abandon)
	case *Command_RemoveDataset:
		result.Dataset, result.Err = s.removeDataset(kind.RemoveDataset)
	case *Command_AddPack:
		result.Err = s.addPack(kind.AddPack)
	case *Command_AddSoftware:
		result.Software, result.Err = s.addSoftware(kind.AddSoftware)
	case *Command_RemoveSoftware:
		result.Software, result.Err = s.removeSoftware(kind.RemoveSoftware)
	case *Command_Unblock:
		s.unblock(kind.Unblock)
	case *Command_ArchiveVisits:
		s.archiveVisits(kind.ArchiveVisits)
	case *Command_ArchiveUsage:
		s.archiveUsage(kind.ArchiveUsage)
	case *Command_ArchiveJobs:
		result.Err = s.archiveJobs(kind.ArchiveJobs)
	case *Command_Recall:
		s.recall(kind.Recall)
	case *Command_TrimTombstones:
		s.trimTombstones(kind.TrimTombstones)
	case *Command_AddStock:
		stocking{s}.add(kind.AddStock)
	case *Command_DropCopies:
		s.counters.DroppedCopies += uint64(len(kind.DropCopies.GetObjects()))
	case *Command_Export:
		result.Err = delivering{s}.export(kind.Export)
	case *Command_Delivered:
		delivering{s}.advance(kind.Delivered)
	case *Command_Prolong:
		result.Err = expiring{s}.prolong(kind.Prolong)
	case *Command_Expire:
		expiring{s}.expire(kind.Expire)
	case *Command_GroupQuotas:
		books{s}.setQuotas(kind.GroupQuotas)
	case *Command_Salvaged:
		s.salvaged(kind.Salvaged)
	case *Command_Judge:
		result.Err = s.judge(kind.Judge)
	case *Command_Refusal:
		s.keepRefusal(kind.Refusal)
	case *Command_Sweep:
		result.More = s.sweep(kind.Sweep)
	case *Command_Restored:
		s.restored(kind.Restored)
	}
	if result.Err == nil {
		s.counters.Version = max(s.counters.Version, c.format())
		s.flush()
	}
	s.Check(encodeLive(s.decoded))
	return result, s.Err()
}

// flush writes, once, each record that the command has changed many times.
func (s *step) flush() {
	for _, t := range s.touched {
		s.save(t)
	}
	for _, who := range s.spent {
		s.Put(accountKeys(who.by).Text(who.account.GetName()), who.account)
		who.touched = false
	}
	s.counters.NowMs = s.now
	s.Put(countersKey(), s.counters)
}

// Restore rebuilds the machine's memory from the database.
func (q *Queue) Restore(r pebble.Reader) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.counters, q.open, q.spenders, q.unended = &Counters{Version: version}, map[uint64]*task{}, map[spenderID]*spender{}, 0
	q.trees, q.waiters, q.depth = map[uint64]*task{}, index[uint64]{}, Depth{}
	q.outputReaders, q.uploadReaders, q.awaiting = index[uint64]{}, index[string]{}, 0
	if _, err := record.Get(r, countersKey(), q.counters); err != nil {
		return err
	}
	if v := q.counters.GetVersion(); v < version || v > formatPast09 {
		return fmt.Errorf("the queue on disk has format %d, and this build reads up to %d: upgrade tess", v, formatPast09)
	}
	var err error
	if q.groupQuotas, err = ReadGroupQuotas(r); err != nil {
		return err
	}
	for _, by := range []By{BySite, ByUser, ByGroup} {
		err := record.Each(r, accountKeys(by), accountKeys(by).End(), func(_ record.Key, a *Account) (bool, error) {
			q.spender(by, a.GetName()).account = a
			return true, nil
		})
		if err != nil {
			return err
		}
	}
	if err := q.recallOutputs(r); err != nil {
		return err
	}
	return record.Scan(r, openKeys(), openKeys().End(), func(key record.Key, _ []byte) (bool, error) {
		return true, q.reopen(r, key.LastU64())
	})
}

func (q *Queue) reopen(r pebble.Reader, id uint64) error {
	v, err := Read(r, id)
	if err != nil {
		return fmt.Errorf("restore open task %d: %w", id, err)
	}
	t := q.admit(id, v.Info, v.Progress)
	err = record.Scan(r, statesKey(id), statesKey(id).End(), func(key record.Key, states []byte) (bool, error) {
		if t.sparse {
			t.addPage(key.LastU32())
		}
		for i, st := range states {
			t.states.set(key.LastU32()*statePage+uint32(i), state(st))
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	t.live = map[uint32]liveJob{}
	return v.each(0, 1<<running, func(job uint32) (bool, error) {
		h, err := v.history(job, t.states.of(job))
		if err != nil {
			return false, err
		}
		encoded, err := record.Encode(h)
		t.live[job] = liveJob{encoded: encoded}
		return true, err
	})
}
