package queue

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// A Header is what has been read of a task as a whole. It reads nothing more, and so may outlast its snapshot.
type Header struct {
	ID       uint64
	Info     *Info
	Progress *Progress
}

// A View reads one task from a snapshot of the database. It lasts as long as the snapshot, and suits one goroutine.
type View struct {
	Header

	r pebble.Reader
	// Jobs are mostly read in order, so the last page of each kind is kept.
	states     []byte
	statesPage uint32
	plans      []byte // what follows the last plan read
	plansFrom  uint32 // plans covers jobs from this one to plansLast, unless it is nil
	plansLast  uint32
	planned    bool // some plan has been read
	stock      *StockPage
	stockPage  uint32
	volumes    volumes
}

// Read opens a view of a task, open or ended.
func Read(r pebble.Reader, task uint64) (*View, error) {
	p, err := ReadProgress(r, task)
	if err != nil {
		return nil, err
	}
	v := &View{Header: Header{ID: task, Info: &Info{}, Progress: p}, r: r, statesPage: math.MaxUint32, volumes: volumes{r: r, task: task}}
	_, err = record.Get(r, infoKey(task), v.Info)
	return v, err
}

// ReadProgress reads a task's counts alone.
func ReadProgress(r pebble.Reader, task uint64) (*Progress, error) {
	p := &Progress{}
	found, err := record.Get(r, progressKey(task), p)
	if err == nil && !found {
		return nil, absence(r, task)
	}
	return p, err
}

// List calls fn with the tasks of a user, or of all if user is empty, newest first from below before, until it returns false.
func List(r pebble.Reader, user string, before uint64, fn func(id uint64, p *Progress) (bool, error)) error {
	from := ^(cmp.Or(before, math.MaxUint64) - 1)
	return record.Scan(r, listKeys(user).U64(from), listKeys(user).End(), func(key record.Key, _ []byte) (bool, error) {
		p, err := ReadProgress(r, ^key.LastU64())
		if err != nil {
			return false, err
		}
		return fn(^key.LastU64(), p)
	})
}

// Earlier gives the answer that a submission would get for its key alone. It is zero if the key is unused.
func Earlier(r pebble.Reader, user, key string, digest []byte) (Result, error) {
	var k Keyed
	if found, err := record.Get(r, keyedKey(user, key), &k); !found {
		return Result{}, err
	}
	return k.answer(key, digest), nil
}

// Intended is the answer to a user's request that had this key and intent. It is zero if there was none.
func Intended(r pebble.Reader, user, key string, intent []byte) (Result, error) {
	var k Keyed
	if found, err := record.Get(r, keyedKey(user, key), &k); !found || len(intent) == 0 || !bytes.Equal(k.GetIntent(), intent) {
		return Result{}, err
	}
	return k.answer(key, k.GetDigest()), nil
}

func (v *View) state(job uint32) (st state, err error) {
	if job >= v.Info.GetSpan() {
		return state(absent), nil
	}
	if page := job / statePage; page != v.statesPage {
		if v.states, err = record.Bytes(v.r, statesKey(v.ID).U32(page)); err != nil {
			return 0, err
		} else if v.states == nil && v.Info.GetSparse() {
			v.states = absentPage()
		}
		v.statesPage = page
	}
	if i := int(job % statePage); i < len(v.states) {
		st = state(v.states[i])
	}
	return st, nil
}

// phases is a set of them.
type phases uint8

const anyPhase phases = 1<<absent - 1

func (set phases) has(st state) bool { return set&(1<<st.phase()) != 0 }

// seek returns the first job from `from` on whose phase is in the set, or the task's span if there is none.
func (v *View) seek(from uint32, set phases) (uint32, error) {
	span := v.Info.GetSpan()
	set &= v.Progress.present()
	if set == 0 || from >= span {
		return span, nil
	}
	if _, err := v.state(from); err != nil {
		return span, err
	}
	if i, found := set.search(v.states, from%statePage); found {
		return min(from-from%statePage+i, span), nil
	}
	page, job, gapsMatch := from/statePage+1, span, set.has(0) && !v.Info.GetSparse()
	err := record.Scan(v.r, statesKey(v.ID).U32(page), statesKey(v.ID).End(), func(key record.Key, states []byte) (bool, error) {
		if key.LastU32() > page && gapsMatch {
			return false, nil
		}
		page = key.LastU32()
		i, found := set.search(states, 0)
		if found {
			job, v.states, v.statesPage = page*statePage+i, slices.Clone(states), page
		}
		page++
		return !found, nil
	})
	if job == span && gapsMatch { // the first job of a page that was never written
		job = page * statePage
	}
	return min(job, span), err
}

// search finds a state of the set in a page, whose trailing zeros are not stored.
func (set phases) search(states []byte, from uint32) (uint32, bool) {
	for ; int(from) < len(states); from++ {
		if set.has(state(states[from])) {
			return from, true
		}
	}
	return from, from < statePage && set.has(0)
}

// present is the phases that some job is in.
func (p *Progress) present() (set phases) {
	for at := range absent {
		if *p.counter(at) > 0 {
			set |= 1 << at
		}
	}
	return set
}

// each calls fn with the jobs from `from` on whose phase is in the set, until it returns false.
func (v *View) each(from uint32, set phases, fn func(job uint32) (bool, error)) error {
	for ; ; from++ {
		var err error
		if from, err = v.seek(from, set); err != nil || from == v.Info.GetSpan() {
			return err
		}
		if more, err := fn(from); !more || err != nil {
			return err
		}
	}
}

func (v *View) history(job uint32, st state) (*History, error) {
	if st&hasHistory == 0 {
		return &History{}, nil
	}
	return v.volumes.history(job)
}

// Plan reads what a job has of its own.
func (v *View) Plan(job uint32) (*Plan, error) {
	plan, err := v.storedPlan(job)
	return plan, cmp.Or(err, v.Info.Unshare(plan))
}

func (v *View) storedPlan(job uint32) (*Plan, error) {
	plan := &Plan{Job: job}
	var err error
	if v.plans != nil && job >= v.plansFrom && job <= v.plansLast {
		v.plansFrom = job
		v.plans, err = v.findPlan(v.plans, plan)
		return plan, err
	}
	if job < v.Progress.GetArchived() {
		v.plans = nil
		page, err := v.volumes.plans(job)
		if err == nil {
			v.plansFrom, v.plansLast = job, page.GetLast()
			v.plans, err = v.findPlan(page.GetPlans(), plan)
		}
		return plan, err
	}
	// Most views are opened for one job, so a page is copied only from the second on.
	keep := v.planned
	v.plans, v.plansFrom, v.plansLast, v.planned = []byte{}, job, math.MaxUint32, true
	err = record.Scan(v.r, plansKey(v.ID).U32(job), plansKey(v.ID).End(), func(key record.Key, page []byte) (bool, error) {
		rest, err := v.findPlan(page, plan)
		v.plans, v.plansLast = nil, key.LastU32()
		if keep {
			v.plans = slices.Clone(rest)
		}
		return false, err
	})
	if err != nil {
		v.plans = nil
	}
	return plan, err
}

// findPlan fills plan if the page has its job, and returns the page from that job on.
func (v *View) findPlan(page []byte, plan *Plan) ([]byte, error) {
	for len(page) > 0 {
		number, n := protowire.ConsumeVarint(page)
		body, m := protowire.ConsumeBytes(page[max(n, 0):])
		switch {
		case n < 0 || m < 0:
			return nil, fmt.Errorf("plans of task %d: %w", v.ID, errCorrupt)
		case number == uint64(plan.GetJob()):
			return page, proto.UnmarshalOptions{Merge: true}.Unmarshal(body, plan)
		case number > uint64(plan.GetJob()):
			return page, nil
		}
		page = page[n+m:]
	}
	return page, nil
}

var errCorrupt = errors.New("corrupt on disk")

// A Pager packs plans, which must come in job order, into pages.
type Pager struct {
	pages []*Page
	open  *Page
	size  int
	body  []byte
}

// pageSize keeps the cost of finding one plan near that of any other read.
const pageSize = 4 << 10

// Add packs a plan. It keeps no reference to it.
func (p *Pager) Add(plan *Plan) (err error) {
	job := plan.GetJob()
	plan.Job = 0
	p.body, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(p.body[:0], plan)
	plan.Job = job
	if err != nil || len(p.body) == 0 {
		return err
	}
	if p.open == nil || len(p.open.GetPlans()) >= pageSize {
		p.open = &Page{}
		p.pages = append(p.pages, p.open)
	}
	p.open.Last, p.open.Plans = job, protowire.AppendBytes(protowire.AppendVarint(p.open.GetPlans(), uint64(job)), p.body)
	p.size += len(p.body) + 4
	return nil
}

// Size is about how many bytes Take would return.
func (p *Pager) Size() int { return p.size }

// Take returns the pages packed since it was last called.
func (p *Pager) Take() []*Page {
	pages := p.pages
	p.pages, p.open, p.size = nil, nil, 0
	return pages
}

// SoftwareBytes is the disk that the task's software, image and sent files take on a machine, as far as their senders have said.
func (v *View) SoftwareBytes() (size int64, err error) {
	spec := v.Info.GetSpec()
	sizes := []int64{spec.GetBundle().GetUnpackedBytes(), max(spec.GetImage().GetUnpackedBytes(), spec.GetImage().GetStored().GetSize())}
	if spec.GetSoftware() != "" {
		var s *Software
		s, err = FindSoftware(v.r, spec.GetSoftware())
		sizes = append(sizes, s.GetInfo().GetBytes())
	}
	for _, n := range sizes {
		size += min(max(n, 0), api.MaxSoftwareBytes)
	}
	return size, err
}
