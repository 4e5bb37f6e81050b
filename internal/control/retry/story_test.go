package retry

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule/spec"
)

// TestStories runs testdata/*.txt. After `go test -rewrite`, read the diff. Each story is one job, and each of its lines either an
// ending, as in `machine at=HOST[/PILOT] step=N failed-to=N saved=S times=N returned`, or a question about the next attempt, `next at=HOST`.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			l, out := &Ledger{HardTime: d.HasArg("hard-time"), MaySkip: d.HasArg("skip-failed")}, ""
			for line := range strings.Lines(d.Input) {
				word, args, err := datadriven.ParseLine(strings.TrimSpace(line))
				if err != nil {
					t.Fatal(err)
				}
				out += tell(t, l, &datadriven.TestData{Cmd: word, CmdArgs: args}) + "\n"
			}
			return out
		})
	})
}

func tell(t *testing.T, l *Ledger, d *datadriven.TestData) string {
	at, times, step, failedTo, saved := "a", 1, 0, 0, 0
	for name, value := range map[string]any{"at": &at, "times": &times, "step": &step, "failed-to": &failedTo, "saved": &saved} {
		d.MaybeScanArgs(t, name, value)
	}
	where := func() *api.Attempt {
		host, pilot, _ := strings.Cut(at, "/")
		if host == "each" {
			host = fmt.Sprint("h", len(l.attempts))
		}
		return &api.Attempt{Host: host, Pilot: cmp.Or(pilot, host)}
	}
	if d.Cmd == "next" {
		return next(l, where())
	}
	cause := api.Cause(api.Cause_value["CAUSE_"+strings.ToUpper(strings.ReplaceAll(d.Cmd, "-", "_"))])
	if cause == 0 {
		t.Fatalf("%s is no cause", d.Cmd)
	}
	var v Verdict
	l.Returned = d.HasArg("returned")
	for range times {
		u := &api.Usage{NextStep: uint32(step), FailedEnd: uint32(failedTo), SavedS: float64(saved), SaveTooLarge: cause == api.Cause_CAUSE_SAVE_TOO_LARGE}
		if saved > 0 {
			u.Saves, u.SaveSerial = 1, 1
		}
		v = l.End(where(), &api.Report{Outcome: Outcome(cause), Cause: cause, Reason: d.Cmd, Usage: u})
	}
	name := strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(v.Cause.String(), "CAUSE_"), "_", "-"))
	blame := []string{"", "; blames the pilot if disproved", "; blames the pilot if shared", "; blames the pilot"}[v.Pilot]
	if v.Fails != "" {
		blame += "; FAILS: " + v.Fails
	}
	return fmt.Sprintf("%s: tries %d, losses %d%s", name, l.Tries, l.Losses, blame)
}

func next(l *Ledger, here *api.Attempt) string {
	u, p := spec.Job{Saves: true}, l.Past(here)
	l.Steer(&u)
	var facts []string
	say := func(so bool, format string, args ...any) {
		if so {
			facts = append(facts, fmt.Sprintf(format, args...))
		}
	}
	list := func(what string, places []spec.Place) {
		for _, at := range places[:min(len(places), 3)] {
			what += " " + at.Pilot
		}
		say(len(places) > 0, "%s%s", what, strings.Repeat(" ...", min(max(len(places)-3, 0), 1)))
	}
	shunsSite := slices.Contains(u.Avoid, spec.WholeSite(""))
	u.Avoid = slices.DeleteFunc(u.Avoid, func(at spec.Place) bool { return at == spec.WholeSite("") })
	list("outgrew", u.Avoid[:u.Outgrew])
	list("failed at", u.Avoid[u.Outgrew:len(u.Avoid)-u.Missed])
	list("missed at", u.Avoid[len(u.Avoid)-u.Missed:])
	say(shunsSite, "prefers another site")
	say(l.MemoryRaises+l.TimeRaises+l.DiskRaises > 0, "memory x%d, time x%d, disk x%d", 1<<l.MemoryRaises, 1<<l.TimeRaises, 1<<l.DiskRaises)
	say(p.ReturnLeases() > 0, "may return after %v leases", p.ReturnLeases())
	say(u.Starved, "waits for all its inputs")
	say(p.YieldAfter(60, 0) != 600, "yields after %.0f s", p.YieldAfter(60, 0))
	say(p.FinalOnReach(here.GetId().GetAttempt()), "takes what it cannot reach for lost")
	may, anywhere := p.MayLeaveForStores(true)
	say(p.AwaitsStores(), "awaits a store")
	say(may && !anywhere, "moves only to sites that commit")
	say(!may, "stays with its output")
	say(!p.MayLeaveUnsaved(), "stays if unsaved")
	if c := p.Confirmed(here.GetId()); c != nil {
		var steps []uint32
		for _, r := range c.GetSteps() {
			steps = append(steps, r.GetFirst())
		}
		say(true, "only failures of steps %v count", steps)
	}
	return "next: " + cmp.Or(strings.Join(facts, "; "), "anywhere")
}

// The queue charges by outcome, and an older member sees nothing else.
func TestEveryCauseHasARuleThatCostsWhatItsOutcomeDoes(t *testing.T) {
	for number, name := range api.Cause_name {
		if number > 0 && (int(number) >= len(rules) || rules[number].outcome == 0 || rules[number].job != rules[plain[rules[number].outcome]].job) {
			t.Errorf("not so for %s", name)
		}
	}
}

func TestOnlyAnEndingWithNoCauseIsReadByItsWords(t *testing.T) {
	const fault, stop = api.Outcome_OUTCOME_SYSTEM_FAULT, api.Outcome_OUTCOME_STOPPED
	passed := &api.Usage{FailedEnd: 1}
	for _, c := range []struct {
		report *api.Report
		want   api.Cause
	}{ // as release 0.6.0 wrote them
		{&api.Report{Outcome: stop, Reason: "it gave up its slot, to wait in the queue for its input run/a.root"}, api.Cause_CAUSE_STARVED},
		{&api.Report{Outcome: stop, Reason: "unpack: it gave up its slot, since its region's caches got none of this from the stores"}, api.Cause_CAUSE_NO_SOFTWARE},
		{&api.Report{Outcome: fault, Reason: "its pilot cannot reach servers that are up and may have the job's progress"}, api.Cause_CAUSE_OUT_OF_REACH},
		{&api.Report{Outcome: fault, Reason: "its pilot reaches only stores that can take nothing, or cannot reach any store"}, api.Cause_CAUSE_NO_STORES},
		{&api.Report{Outcome: fault, Reason: "late; it did not on another machine, so it keeps its last try", Usage: passed}, api.Cause_CAUSE_SPARED},
		{&api.Report{Outcome: fault, Usage: passed}, api.Cause_CAUSE_PASSED_ON},
		{&api.Report{Outcome: fault, Fault: api.Fault_FAULT_MACHINE}, api.Cause_CAUSE_MACHINE},
		{&api.Report{Outcome: fault, Fault: api.Fault_FAULT_UNEXPLAINED}, api.Cause_CAUSE_UNEXPLAINED},
		{&api.Report{Outcome: api.Outcome_OUTCOME_FAILED, Reason: starved06}, api.Cause_CAUSE_PROGRAM},
		{&api.Report{Outcome: api.Outcome_OUTCOME_SUCCEEDED}, api.Cause_CAUSE_UNSPECIFIED},
	} {
		if got := CauseOf(c.report); got != c.want {
			t.Errorf("%v has %v", c.report, got)
		}
		for _, cause := range []api.Cause{api.Cause_CAUSE_GRID, api.Cause_CAUSE_STOPPED, -1, 1000} {
			if c.report.Cause = cause; CauseOf(c.report) != plain[c.report.GetOutcome()] {
				t.Errorf("%v has %v", c.report, CauseOf(c.report))
			}
		}
	}
}
