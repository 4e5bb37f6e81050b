package queue

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// TestStories runs testdata/*.txt. Each directive prints its result, the feed's changes and new tombstones.
// After `go test -rewrite`, read the diff.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &story{member: newMember(t)}
		s.follow()
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			s.args, s.out = map[string]string{}, nil
			for _, arg := range d.CmdArgs {
				s.args[arg.Key] = cmp.Or(strings.Join(arg.Vals, ","), "true")
			}
			result := s.run(d.Cmd)
			tombstones := s.tombstones()
			for _, prefix := range tombstones[s.tombstoned:] {
				s.out = append(s.out, "  tombstoned "+prefix)
			}
			s.tombstoned = len(tombstones)
			return strings.Join(append([]string{result}, s.out...), "\n")
		})
	})
}

type story struct {
	*member
	args       map[string]string
	out        []string
	tombstoned int
}

func (s *story) follow() {
	names := []string{"", "runnable", "stopped", "ended", "waiting", "withdrawn", "waiting", "bound", "over"}
	s.q.Follow(func(told []Change) {
		var changes []Change
		for _, c := range told {
			changes = append(changes, c)
			for _, run := range cmp.Or(c.Running, &RunningJobs{}).Attempts() {
				changes = append(changes, Change{Kind: AttemptBound, Task: c.Task, Job: run.GetAttempt().GetId().GetJob(), Run: run})
			}
		}
		for _, c := range changes {
			line := fmt.Sprint("  ", names[c.Kind], " ", c.Task.ID)
			if c.Kind >= JobWaiting {
				line += fmt.Sprint(".", c.Job)
			}
			if c.Run != nil {
				line += fmt.Sprint(".", c.Run.GetAttempt().GetId().GetAttempt())
			}
			if a := c.Run.GetAttempt(); a.GetEndStep()+c.End > 0 {
				line += fmt.Sprintf(" steps %d to %d", a.GetId().GetPiece()+c.First, a.GetEndStep()+c.End)
			}
			for _, run := range c.Blamed {
				line += " blames " + run.GetAttempt().GetHost()
			}
			s.out = append(s.out, line)
		}
	})
}

func (s *story) number(name string) uint64 {
	n, err := strconv.ParseUint(cmp.Or(s.args[name], "0"), 10, 64)
	s.check(err)
	return n
}

func (s *story) duration(name string) time.Duration {
	d, err := units.ParseDuration(cmp.Or(s.args[name], "0s"))
	s.check(err)
	return d
}

// id reads id=TASK[.JOB[.ATTEMPT]], and how many parts it has.
func (s *story) id() (*api.AttemptID, int) {
	id := &api.AttemptID{Piece: uint32(s.number("piece"))}
	parts, _ := fmt.Sscanf(s.args["id"], "%d.%d.%d", &id.Task, &id.Job, &id.Attempt)
	return id, parts
}

func (s *story) say(c *Command) string {
	switch r := s.do(c); {
	case r.Err != nil:
		return "refused: " + r.Err.Error()
	case len(r.Verdicts) > 0:
		return r.Verdicts[0].String()
	case r.Repeat:
		return fmt.Sprintf("repeats %d", r.ID)
	case r.ID != 0:
		return fmt.Sprintf("id %d", r.ID)
	case c.GetControl() != nil:
		return fmt.Sprintf("changed %d", r.Count)
	}
	return "ok"
}

func (s *story) run(directive string) string {
	id, parts := s.id()
	user := cmp.Or(s.args["user"], "ada")
	switch directive {
	case "submit":
		return s.submit(user)
	case "bind":
		op := bindOp(id, s.number("pilot"))
		if end := s.number("end"); end > 0 {
			op.Bind.Attempt.EndStep, op.Bind.Attempt.Steps = uint32(end), uint32(s.job(id.GetTask(), id.GetJob()).Steps.Count())
		}
		return s.say(batchCommand(int64(s.number("quota")), op))
	case "trim":
		steps := s.job(id.GetTask(), id.GetJob()).Steps.Count()
		return s.say(batchCommand(0, &Op{Trim: &Trim{Id: id, EndStep: uint32(s.number("end")), Steps: uint32(steps)}}))
	case "report":
		return s.say(batchCommand(0, s.reportOp(id)))
	case "undo":
		return s.say(batchCommand(0, &Op{Undo: id}))
	case "fail":
		return s.say(batchCommand(0, &Op{Fail: &Fail{Task: id.GetTask(), Job: id.GetJob(), Reason: "no origin has its input"}}))
	case "lend":
		return s.say(batchCommand(0, &Op{Lent: &Lent{Site: "s0", CoreS: s.duration("for").Seconds()}}))
	case "attempts":
		return s.attempts(id)
	case "cancel", "hold", "release", "remove":
		c := &Control{Action: Control_Action(Control_Action_value["ACTION_"+strings.ToUpper(directive)]), Task: id.GetTask(), By: user}
		if parts > 1 {
			c.Jobs = []uint32{id.GetJob()}
		}
		return s.say(&Command{Kind: &Command_Control{c}})
	case "reserve":
		return s.say(&Command{Kind: &Command_Reserve{&Reserve{User: user, Size: int64(s.number("size")), OutputQuotaBytes: int64(s.number("quota"))}}})
	case "pass":
		s.now = s.now.Add(s.duration("time"))
		if s.args["unled"] == "" {
			s.do(sweepCommand(s.duration("time")))
		}
		return s.say(sweepCommand(0))
	case "restored":
		s.now = s.now.Add(s.duration("after"))
		return s.say(&Command{Kind: &Command_Restored{&Restored{Thorough: true}}})
	case "restart":
		s.restart()
		s.follow()
		return "ok"
	}
	return s.look(directive, id)
}

func (s *story) submit(user string) string {
	c := &Submit{Draft: s.number("draft"), MaxQueued: s.number("limit"), MaxQueuedPerUser: s.number("user-limit")}
	if c.GetDraft() == 0 {
		c.Info = newInfo(user, uint32(s.number("jobs")))
		c.Info.Key, c.Info.Digest, c.Info.Spec.NoHold = s.args["key"], []byte(s.args["jobs"]), s.args["no-hold"] != ""
		c.Info.Spec.Program.Slices = uint32(s.number("slices"))
		if n := s.number("bundle"); n != 0 {
			c.Info.Spec.Bundle = upload(n)
		}
		if n := s.number("reads"); n != 0 {
			c.Info.Sources = []uint64{n}
		}
	}
	if s.args["unsealed"] == "" {
		c.Seal = &Seal{}
	}
	return s.say(submitCommand(c))
}

func (s *story) reportOp(id *api.AttemptID) *Op {
	r := &api.Report{
		Id: id, Outcome: api.Outcome(api.Outcome_value["OUTCOME_"+strings.ToUpper(s.args["as"])]), ExitCode: int32(s.number("exit")),
		Usage: &api.Usage{SavedS: s.duration("saved").Seconds(), NextStep: uint32(s.number("next")), EndStep: uint32(s.number("end"))},
	}
	if r.GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE {
		r.Part = &api.Part{Region: s.args["region"], Size: int64(cmp.Or(s.number("part"), 100))}
	}
	if s.args["lost"] != "" {
		r.LostParts = []uint32{uint32(s.number("lost"))}
	}
	if size := s.number("size"); size > 0 {
		r.Stored = stored(id, int64(size))
	}
	return &Op{Report: r}
}

// attempts runs n attempts of each of so many jobs to the same end, on `pilots` pilots in turn, and says nothing of them.
func (s *story) attempts(first *api.AttemptID) string {
	for job := first.GetJob(); job < first.GetJob()+uint32(max(s.number("jobs"), 1)); job++ {
		for i := range s.number("n") {
			id := &api.AttemptID{Task: first.GetTask(), Job: job, Attempt: s.job(first.GetTask(), job).NextAttempt}
			if r := s.do(batchCommand(0, bindOp(id, i%cmp.Or(s.number("pilots"), 1000)), s.reportOp(id))); r.Verdicts[0] != Accepted {
				s.t.Fatalf("bind %v: %v", id, r.Verdicts[0])
			}
		}
	}
	s.out, s.tombstoned = nil, len(s.tombstones())
	return "ok"
}

func (s *story) look(directive string, id *api.AttemptID) string {
	switch directive {
	case "status":
		p, err := ReadProgress(s.db, id.GetTask())
		if err != nil {
			return err.Error()
		}
		st, err := Status(s.db, id.GetTask(), p)
		s.check(err)
		return fmt.Sprintf("%s: queued %d, running %d, held %d, committed %d, failed %d, cancelled %d, stores %d\n%s", st.GetState(),
			st.GetQueued(), st.GetRunning(), st.GetHeld(), st.GetCommitted(), st.GetFailed(), st.GetCancelled(), st.GetStoredBytes(), st.GetReason())
	case "job":
		j := s.job(id.GetTask(), id.GetJob())
		return fmt.Sprintf("%s: tries %d, memory %d, time %v, next attempt %d, keeps %d, output %q\n%s", j.State, j.History.GetTries(),
			j.Needs.GetResources().GetMemoryBytes(), j.Needs.GetTimeS(), j.NextAttempt, len(j.Earlier), j.Output().GetObject(), j.Reason)
	case "pieces":
		for _, p := range s.job(id.GetTask(), id.GetJob()).WaitingPieces(0, math.MaxUint32) {
			next, cutFrom := p.Progress()
			s.out = append(s.out, fmt.Sprintf("  steps %d to %d: attempt %d, tries %d, memory %d, room %d, next step %d, cut from %d",
				p.First, p.End, p.NextAttempt, p.Tries, p.Needs.GetResources().GetMemoryBytes(), p.Room, next, cutFrom))
		}
	case "usage":
		rows, err := Usage(s.db, By(s.args["by"][0]), 0, s.now.UnixMilli())
		s.check(err)
		for _, r := range rows {
			s.out = append(s.out, fmt.Sprintf("  %s: useful %v, lost %v, idle %v, stores %d", r.GetName(), r.GetUsefulS(), r.GetLostS(), r.GetIdleS(), r.GetStoredBytes()))
		}
	case "visits":
		at := s.now.Add(-s.duration("ago")).UnixMilli()
		req := &api.VisitsRequest{Site: "s0", Host: s.args["host"], FromMs: at, ToMs: at}
		ended, err := Visits(s.db, req, 100)
		s.check(err)
		for _, v := range append(ended, s.q.LiveVisits(req)...) {
			s.out = append(s.out, "  "+v.GetUser()+" "+api.AttemptObject(v.GetId()))
		}
	default:
		s.t.Fatalf("unknown directive %q", directive)
	}
	return "ok"
}
