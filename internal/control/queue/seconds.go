package queue

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/record"
)

// GivesMore reports whether the task's jobs have metadata, seeds or second inputs, none of which release 0.6 knows.
func (i *Info) GivesMore() bool {
	return len(i.GetShared())+len(i.GetWith())+len(i.GetFriends()) > 0 || i.GetSeeds() != nil
}

// Unshare gives a stored plan the part that it shares with others.
func (i *Info) Unshare(plan *Plan) error {
	place := int(plan.GetShared())
	if plan.Shared = 0; place == 0 {
		return nil
	} else if place > len(i.GetShared()) { // its task is in the middle of its start
		return nil
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(i.GetShared()[place-1], plan)
}

// Friends returns those of the inputs from one up to another: all the first's, and then the next's.
func (j *Job) Friends(from, to int) (files []uint64, sizes []int64) {
	each := len(j.Plan.GetFriends()) / max(len(j.Files), 1)
	return j.Plan.GetFriends()[from*each : to*each], j.Plan.GetFriendSizes()[from*each : to*each]
}

// room is the disk for the inputs from one up to another, and for the second inputs that go with them.
func (j *Job) room(from, to int) (bytes int64) {
	var sizes []int64
	if !j.streams {
		_, friends := j.Friends(from, to)
		sizes = friends
		for _, size := range j.Sizes[from:to] {
			bytes += size
		}
	}
	for _, with := range j.With {
		sizes = slices.Concat(sizes, with.GetSizes())
	}
	for _, size := range sizes {
		bytes += size
	}
	return bytes
}

// A Replan replaces the plans of a task that has yet to start. Each new page takes the place of one with the same jobs,
// so the task is whole however many of them have been logged.
type Replan struct{ lasts []uint32 }

// Replan calls fn with the plan of each of the task's jobs, and notes in seal the numbers that it lacks.
func (v *View) Replan(fn func(*Plan) error, seal *Seal) (*Replan, error) {
	for job := range v.Info.GetSpan() {
		if state, err := v.State(job); err != nil {
			return nil, err
		} else if state == "" {
			(*Bits)(&seal.Absent).Add(job)
			continue
		}
		plan, err := v.Plan(job)
		if err == nil {
			err = fn(plan)
		}
		if err != nil {
			return nil, err
		}
	}
	r := &Replan{}
	return r, record.Scan(v.r, plansKey(v.ID), plansKey(v.ID).End(), func(key record.Key, _ []byte) (bool, error) {
		r.lasts = append(r.lasts, key.LastU32())
		return true, nil
	})
}

// Regroup cuts new pages where the stored ones are cut. Without a Replan it leaves them as they are.
func (r *Replan) Regroup(pages []*Page) (regrouped []*Page) {
	if r == nil {
		return pages
	}
	for _, last := range r.lasts {
		regrouped = append(regrouped, &Page{Last: last})
	}
	at := 0
	for _, page := range pages {
		for rest := page.GetPlans(); len(rest) > 0; {
			job, n := protowire.ConsumeVarint(rest)
			_, m := protowire.ConsumeBytes(rest[n:])
			for at < len(regrouped) && uint64(regrouped[at].GetLast()) < job {
				at++
			}
			if at == len(regrouped) {
				regrouped = append(regrouped, &Page{Last: page.GetLast()})
			}
			regrouped[at].Plans, rest = append(regrouped[at].Plans, rest[:n+m]...), rest[n+m:]
		}
	}
	return regrouped
}
