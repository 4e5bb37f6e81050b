package job

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestWholeReadsFailAProgramThatLeavesOne(t *testing.T) {
	needCurl(t)
	const timesOut, left = `curl -s --limit-rate 2M --max-time 1 "$input" | wc -c >out`, "the program left a read of a before its end"
	for name, c := range map[string]struct {
		make   func(*machine) *api.Binding
		reason string
	}{
		"a timeout":     {func(*machine) *api.Binding { return shell("input=$1; "+timesOut, "{input}") }, left},
		"staying up":    {func(m *machine) *api.Binding { return staying(m, timesOut) }, left},
		"before a save": {func(*machine) *api.Binding { return saving("input=$1; "+timesOut+"; cp out ckpt/n; exit 85", 600) }, left},
		"before a live save": {func(*machine) *api.Binding {
			return savingLive("input=$1; trap 'asked=1' USR1; " + timesOut + "; until [ $asked ]; do sleep 0.01; done; mv out ckpt/n; sleep 600")
		}, left},
		"its own failure": {func(*machine) *api.Binding { return shell("input=$1; "+timesOut+"; exit 3", "{input}") }, "exited with code 3"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, noStallCounts)
			b := c.make(m)
			if b.GetProgram().GetCheckpoint() != "" {
				b.Program.Command, b.Program.SaveEveryS = append(b.Program.Command, "{input}"), 16
			}
			b.Program.Stream, b.Program.WholeReads, b.Inputs = true, true, []*api.Input{m.input("a", strings.Repeat("A", 30<<20))}
			if m.run(b).ends(failed, c.reason); m.saved != nil {
				t.Error("it was saved")
			}
		})
	}
}

func TestWholeReadsAllowAnyRangeThatIsReadToItsEnd(t *testing.T) {
	needCurl(t)
	m, b := newMachine(t, noStallCounts), shell(`curl -s $1 | wc -c; curl -s -r 5-9 $1; curl -s -r 0-1,7-8 $1 >/dev/null; curl -sI $1 >/dev/null`, "{input}")
	b.Program.Stream, b.Program.WholeReads, b.Inputs = true, true, []*api.Input{m.input("a", strings.Repeat("A", 30<<20))}
	m.run(b).gives(map[string]string{"stdout": "31457280\nAAAAA"})
}

func TestAReaderThatSaysItHasTimedOutFailsItsJobAndOneThatHasEnoughDoesNot(t *testing.T) {
	needCurl(t)
	m := newTracingMachine(t, noStallCounts)
	input := m.input("a", strings.Repeat("A", 30<<20))
	run := func(script string) outcome {
		return m.run(streaming(shell(script, "{input}"), api.StreamAs_STREAM_AS_HTTP, input))
	}
	for _, code := range []string{"28", "124"} {
		run(`curl -s $1 | { head -c 5; exit `+code+`; } | wc -c`).ends(failed, "left a read of a before its end")
	}
	run(`curl -s $1 | { head -c 5; exit 28; } || curl -s $1 | wc -c`).gives(map[string]string{"stdout": "AAAAA31457280\n"})
	run(`curl -s $1 | { head -c 5; exit 28; } || curl -s -r 5- $1 | wc -c`).gives(map[string]string{"stdout": "AAAAA31457275\n"})
	run(`curl -s $1 | { head -c 5; exit 28; } | wc -c; curl -s -r 31457272- $1`).ends(failed, "left a read of a before its end")
	run(`curl -s $1 | head -c 5`).gives(map[string]string{"stdout": "AAAAA"})
	run(`curl -s $1 | wc -c; timeout 0.01 sleep 600; true`).gives(map[string]string{"stdout": "31457280\n"})
	o := run(`curl -s $1 | bash -c 'read -t 0.01 text; echo ${#text}'`)
	bugtest.Shows(t, o.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED, "202: a reader that keeps its timeout to itself commits", o.Report)
}
