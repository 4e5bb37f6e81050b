package hours

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/record"
)

// Tag begins the record's commands and keys.
const Tag = 'h'

const (
	// keptPeriods is how many of each width are kept. With work all the time, that is ten hours by the minute, four days by ten, and 600 days in all.
	keptPeriods = 600
	// KeptTasks is how many of the newest tasks have a record. A quarter as many more gather before the oldest go, in one deletion.
	KeptTasks    = 200_000
	mostTaskRows = 16
)

func countersKey() record.Key            { return record.Key{Tag, '#'} }
func periodKeys(width uint32) record.Key { return record.Key{Tag, 'p'}.U32(width) } // + start: Sheet
func taskKeys() record.Key               { return record.Key{Tag, 't'} }            // + task: Sheet

// Store is the replicated machine that keeps the record. It has no memory.
type Store struct {
	Tasks uint32 // how many to keep
}

// Restore implements replica.Machine.
func (Store) Restore(pebble.Reader) error { return nil }

// Apply implements replica.Machine.
func (s Store) Apply(b *pebble.Batch, _ time.Time, cmd []byte) (any, error) {
	e := &Entry{}
	if err := proto.Unmarshal(cmd, e); err != nil {
		return nil, fmt.Errorf("decode an entry of hours: %w", err)
	}
	w := writer{&record.Txn{Batch: b}, &Counters{}}
	if w.Get(countersKey(), w.counters); w.counters.has(e) {
		return nil, w.Err()
	}
	w.counters.Generation, w.counters.Seq = e.GetGeneration(), e.GetSeq()
	if w.counters.Periods == nil {
		w.counters.Periods = map[uint32]uint32{}
	}
	for _, sheet := range e.GetPeriods() {
		w.addPeriod(sheet.GetWidthS(), sheet)
	}
	w.fold()
	for _, sheet := range e.GetTasks() {
		w.addTask(sheet)
	}
	if w.counters.GetTasks() > s.Tasks+s.Tasks/4 {
		w.dropTasks(s.Tasks)
	}
	w.Put(countersKey(), w.counters)
	return nil, w.Err()
}

// has reports whether e has been applied.
func (c *Counters) has(e *Entry) bool {
	return c.GetGeneration() == e.GetGeneration() && c.GetSeq() >= e.GetSeq()
}

type writer struct {
	*record.Txn
	counters *Counters
}

// addPeriod adds a sheet to the period of some width in which it starts.
func (w writer) addPeriod(width uint32, sheet *Sheet) {
	start := sheet.GetStartS() - sheet.GetStartS()%int64(width)
	at, old, sum := periodKeys(width).U64(uint64(start)), &Sheet{}, sums{}
	if !w.Get(at, old) {
		w.counters.Periods[width]++
	}
	sum.merge(old, 1)
	sum.merge(sheet, 1)
	w.Put(at, sum.into(&Sheet{WidthS: width, StartS: start}))
}

// fold moves the oldest periods of each width into the next, a tenth at a time so that few entries have to step over deleted keys.
func (w writer) fold() {
	all := widths()
	for i, width := range all {
		if w.counters.Periods[width] <= keptPeriods+keptPeriods/10 {
			continue
		}
		var oldest []*Sheet
		w.Check(record.Each(w.Batch, periodKeys(width), periodKeys(width).End(), func(_ record.Key, sheet *Sheet) (bool, error) {
			oldest = append(oldest, sheet)
			return uint32(len(oldest)) < w.counters.Periods[width]-keptPeriods, nil
		}))
		for _, sheet := range oldest {
			w.Delete(periodKeys(width).U64(uint64(sheet.GetStartS())))
			if w.counters.Periods[width]--; i+1 < len(all) {
				w.addPeriod(all[i+1], sheet)
			}
		}
	}
}

func (w writer) addTask(sheet *Sheet) {
	at, old, sum := taskKeys().U64(sheet.GetTask()), &Sheet{}, sums{}
	if !w.Get(at, old) {
		w.counters.Tasks++
	}
	sum.mergeTask(old, sheet.GetFirstMs())
	sum.mergeTask(sheet, sheet.GetFirstMs())
	w.Put(at, sum.into(&Sheet{}))
}

// mergeTask passes over the sheet of another task, whose number has been used again since a restore.
func (s *sums) mergeTask(from *Sheet, submittedMs int64) {
	if s.firstMs = submittedMs; from.GetFirstMs() == submittedMs {
		for _, row := range from.GetRows() {
			s.addFew(key{Kind(row.GetKind()), row.GetPlace()}, row.GetAmount())
		}
	}
}

func (w writer) dropTasks(keep uint32) {
	var first record.Key // that stays
	w.Check(record.Scan(w.Batch, taskKeys(), taskKeys().End(), func(at record.Key, _ []byte) (bool, error) {
		if w.counters.GetTasks() > keep {
			w.counters.Tasks--
			return true, nil
		}
		first = slices.Clone(at)
		return false, nil
	}))
	w.Check(w.Batch.DeleteRange(taskKeys(), first, nil))
}

// unapplied returns those of a Clerk's entries that r lacks.
func unapplied(r pebble.Reader, entries []*Entry) ([]*Entry, error) {
	c := &Counters{}
	_, err := record.Get(r, countersKey(), c)
	return slices.DeleteFunc(slices.Clone(entries), c.has), err
}
