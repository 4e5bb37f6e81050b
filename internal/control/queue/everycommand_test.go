package queue

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"example.org/tess/api"
)

// commands has a maker for each kind of command, by its field's name. What they name may have gone, or never have been.
func (w *world) commands(t *rapid.T) map[protoreflect.Name]func() proto.Message {
	coin := func() bool { return rapid.Bool().Draw(t, "coin") }
	few := func() uint32 { return rapid.Uint32Range(0, 3).Draw(t, "few") }
	task := func() uint64 { return w.pickJob(t).task }
	sent := func() *api.Upload { return upload(rapid.Uint64Range(1, w.uploads+1).Draw(t, "upload")) }
	file := func() *api.File { return &api.File{Path: "f", Size: 10, Object: sent().GetStored().GetObject()} }
	keep := func() proto.Message {
		return &Keep{User: "ada", Object: sent().GetStored().GetObject(), Keeper: fmt.Sprint(few())}
	}
	removal := func() proto.Message { return &RemoveDataset{Name: "s", Key: fmt.Sprint(few()), User: "ada"} }
	batch := func() proto.Message {
		at := w.pickJob(t)
		id := api.NewHandout(&api.AttemptID{Task: at.task, Job: at.job, Attempt: 1}, uint64(1+few()))
		if coin() {
			w.do(t, &Command{Kind: &Command_AddStock{&AddStock{Region: "r0", Tasks: []*api.StockedJobs{{Task: at.task, Jobs: []uint32{at.job}}}}}})
		}
		ops := []*Op{
			{Adopt: &Adopt{Begun: coin(), Run: bindOp(id, 1).GetBind(), Report: &api.Report{Outcome: api.Outcome(few()), Stored: stored(id, 1)}}},
			{Fail: &Fail{Task: at.task, Job: at.job, Reason: "never"}},
			{Lent: &Lent{Site: "s0", CoreS: 1}},
		}
		if len(w.attempts) > 0 {
			id = rapid.SampledFrom(w.attempts).Draw(t, "attempt")
			ops = append(ops, &Op{Stay: &Stay{Id: id, Incarnation: 1, WallS: 9, SavedS: 5, Tells: rapid.Bool().Draw(t, "tells")}}, &Op{Trim: &Trim{Id: id, EndStep: 1, Steps: 2}})
		}
		return &Batch{Ops: []*Op{rapid.SampledFrom(ops).Draw(t, "op")}, KeepUntold: true}
	}
	return map[protoreflect.Name]func() proto.Message{
		"batch": batch, "piece_batch": batch, "keep": keep, "abandon": keep, "remove_dataset": removal, "remove_software": removal,
		"submit": func() proto.Message {
			info := newInfo("ada", 1+few())
			if info.KeepMs = int64(few()) * time.Hour.Milliseconds(); coin() {
				info.Delivery = &Delivery{Destination: "eos", Folder: "0", DropCopies: coin()}
			}
			info.Spec.NeedsVerdict = coin()
			return &Submit{Info: info, Seal: &Seal{}}
		},
		"judge": func() proto.Message {
			return &api.Verdict{Task: task(), State: []string{api.VerdictDue, api.VerdictPassed, api.VerdictRefused, api.VerdictWaived}[few()%4]}
		},
		"control": func() proto.Message {
			at := w.pickJob(t)
			c := &Control{Action: Control_Action(rapid.Int32Range(1, 5).Draw(t, "control")), Task: at.task, By: "ada", Key: fmt.Sprint(few())}
			c.Salvages = c.GetAction() == Control_ACTION_CANCEL && coin()
			if c.Recorded, c.Lasting, c.LeavesMark, c.Wary = true, true, true, coin(); coin() {
				c.Jobs = []uint32{at.job}
			}
			return c
		},
		"salvaged": func() proto.Message {
			filed, err := ReadUnsalvaged(w.leader.db, nil, 1+int(few()))
			w.leader.check(err)
			at := w.pickJob(t)
			jobs := []*Salvage{{Task: at.task, Job: at.job}}
			for _, u := range filed {
				done := &Salvage{Task: u.GetTask(), Job: u.GetJob()}
				for _, p := range u.Pieces {
					done.Logs = append(done.Logs, &api.Stored{Object: api.LastLogsObject(p.GetId()), Size: 5})
				}
				jobs = append(jobs, done)
			}
			return &Salvaged{Jobs: jobs}
		},
		"reserve":  func() proto.Message { return &Reserve{User: "ada", Size: 10, OutputQuotaBytes: 2000, Strict: true} },
		"register": func() proto.Message { return &Register{Files: []*api.File{file()}} },
		"unblock": func() proto.Message {
			at := w.pickJob(t)
			return &Unblock{Task: at.task, Job: at.job, Files: []*api.File{file()}}
		},
		"start": func() proto.Message { return &Start{Task: task(), Failure: "no match", FailsAll: true} },
		"sweep": func() proto.Message {
			return &Sweep{MaxWaitMs: 1e9, ElapsedMs: 2 * time.Hour.Milliseconds(), TimesHolds: true, NamesHolds: true, DueHolds: []uint64{task()}}
		},
		"restored": func() proto.Message { return &Restored{Thorough: true} },
		"add_pack": func() proto.Message {
			return &AddPack{User: "ada", Pack: &Pack{Stored: sent().GetStored()}, Data: file()}
		},
		"add_software": func() proto.Message {
			return &AddSoftware{Software: &Software{Info: &api.SoftwareInfo{Name: "s", Owner: "ada"}, Tree: sent(), Key: fmt.Sprint(few())}}
		},
		"archive_visits": func() proto.Message {
			due, err := DueVisits(w.leader.db, 1, func(_, _ []byte) error { return nil })
			w.leader.check(err)
			return &ArchiveVisits{Week: due.GetWeek(), Number: due.GetNumber(), Last: due.GetLast(), Archive: due.GetArchive()}
		},
		"archive_usage": func() proto.Message {
			due, _, err := DueUsage(w.leader.db, ByUser, 1)
			w.leader.check(err)
			archive := &UsageArchive{By: uint32(ByUser), Stored: &api.Stored{Object: fmt.Sprintf("usage/%d/", len(w.logged))}}
			return &ArchiveUsage{Number: due.GetNumber(), Last: due.GetLast(), Rows: due.GetRows(), Archive: archive}
		},
		"archive_jobs": func() proto.Message {
			c := &ArchiveJobs{}
			var err error
			c.ArchivedBelow, err = Unarchived(w.leader.db, 0, math.MaxInt64, func(task uint64) bool {
				c.Task = task
				return coin()
			})
			if w.leader.check(err); c.GetTask() == 0 {
				return c
			}
			return w.leader.prepare(c.GetTask(), 1+int(few())*200).GetArchiveJobs()
		},
		"recall": func() proto.Message {
			at, all := w.pickJob(t), &Recall{}
			for _, c := range w.leader.recalls(at.task, at.job) {
				proto.Merge(all, c.GetRecall())
			}
			return all
		},
		"trim_tombstones": func() proto.Message { return &TrimTombstones{Numbers: []uint64{uint64(few())}} },
		"refusal":         func() proto.Message { return &Refusal{User: "ada", Request: fmt.Append(nil, few()), Message: "no"} },
		"drop_copies": func() proto.Message {
			return &DropCopies{Store: "s", Objects: []string{sent().GetStored().GetObject()}}
		},
		"bill": func() proto.Message {
			return &Bill{User: "ada", Objects: []string{sent().GetStored().GetObject()}, Group: "physics", GroupAlone: coin()}
		},
		"add_stock": func() proto.Message {
			return &AddStock{Region: "r0", Tasks: []*api.StockedJobs{{Task: task(), Jobs: []uint32{0, 1, 2, 3}}}}
		},
		"export": func() proto.Message {
			return &Export{Cancel: few() == 3, Delivery: &Delivery{Task: task(), Destination: "eos", Folder: fmt.Sprint(few()), DropCopies: coin()}}
		},
		"delivered": func() proto.Message {
			a := &Advance{Task: task(), Number: 1 + few()/2, Jobs: []uint32{few()}, ReadBack: []uint32{few()}, Claimed: coin(), Close: coin(), Retries: few()}
			a.Url = []string{"", "/old", "/new"}[few()%3]
			return &Delivered{Advances: []*Advance{a}}
		},
		"prolong":      func() proto.Message { return &Prolong{Task: task(), KeepMs: int64(few())*time.Hour.Milliseconds() - 1} },
		"expire":       func() proto.Message { return &Expire{Task: task(), Needed: coin()} },
		"group_quotas": func() proto.Message { return &GroupQuotas{Bytes: map[string]int64{"physics": int64(few()) * 1000}} },
	}
}

func TestEveryKindOfCommandIsInTheRandomTest(t *testing.T) {
	makers, kinds := new(world).commands(nil), new(Command).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		if name := kinds.Get(i).Name(); makers[name] == nil {
			t.Errorf("nothing makes the command %s", name)
		}
	}
}

// A slip in applying a command would stop every matchmaker, and every restore.
func TestAnyCommandMayComeLateOrTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{leader: newMember(t), follower: newMember(t), spans: map[uint64]uint32{}, commits: map[jobID]string{}}
		makers := w.commands(t)
		anyKind := func(t *rapid.T) {
			name, c := rapid.Permutation(slices.Sorted(maps.Keys(makers))).Draw(t, "kinds")[len(w.logged)%len(makers)], &Command{}
			c.ProtoReflect().Set(c.ProtoReflect().Descriptor().Fields().ByName(name), protoreflect.ValueOfMessage(makers[name]().ProtoReflect()))
			if r := w.do(t, c); r.Err == nil && name == "submit" {
				w.spans[r.ID] = c.GetSubmit().GetInfo().GetSpan()
			}
		}
		repeat := func(t *rapid.T) { w.do(t, rapid.SampledFrom(w.logged).Draw(t, "repeat")) }
		w.submit(t)
		for range rapid.IntRange(20, 120).Draw(t, "steps") {
			actions := []func(*rapid.T){anyKind, w.finish, anyKind, w.dispatch, anyKind, repeat, anyKind, w.submit, w.retry, w.chore, w.start}
			actions[rapid.IntRange(0, len(actions)-1).Draw(t, "action")](t)
			w.checkKept(t)
		}
		if !bytes.Equal(w.leader.dump(), w.follower.dump()) {
			t.Fatalf("the members differ:\n%s\n%s", w.leader.dump(), w.follower.dump())
		}
	})
}

// finish commits the first jobs of a task, so that there is something to deliver and to expire.
func (w *world) finish(t *rapid.T) {
	v, err := Read(w.leader.db, w.pickJob(t).task)
	for job := uint32(0); err == nil && job < 4; job++ {
		if j, err := v.Job(job); err == nil && j.Waiting {
			id := &api.AttemptID{Task: v.ID, Job: job, Attempt: j.NextAttempt}
			w.do(t, batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 10)}}))
		}
	}
}

// checkKept demands that the counts are those of the jobs, and that an output goes only once it has been removed or delivered.
func (w *world) checkKept(t *rapid.T) {
	tombstones := w.leader.tombstones()
	for task := range w.spans {
		v, err := Read(w.leader.reader(), task)
		if err != nil {
			continue
		}
		counted := &Progress{}
		w.leader.check(v.each(0, anyPhase, func(job uint32) (bool, error) {
			st, err := v.state(job)
			w.leader.check(err)
			*counted.counter(st.phase())++
			h, err := v.history(job, st)
			covers := func(prefix string) bool { return strings.HasPrefix(h.output().GetObject(), prefix) }
			if st.phase() == committed && !h.GetRemoved() && !h.GetDropped() && (h.output() == nil || slices.ContainsFunc(tombstones, covers)) {
				t.Fatalf("the output of job %d.%d is lost: %v", task, job, h)
			}
			return true, err
		}))
		for at := range absent {
			if *counted.counter(at) != *v.Progress.counter(at) {
				t.Fatalf("task %d counts %v, and its jobs are %v", task, v.Progress, counted)
			}
		}
	}
}
