package peer

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// story has the events that HTCondor 23.9 logs, less the keys that are not read.
const story = `
{"MyType": "ExecuteEvent", "ExecuteProps": {"CondorScratchDir": "/w/pilots/p1/1/execute/dir_6"}}
{"MyType": "FileTransferEvent"}
{"MyType": "JobEvictedEvent", "TerminatedNormally": false}
{"MyType": "ExecuteEvent", "ExecuteProps": {"CondorScratchDir": "/w/pilots/p1/2/execute/dir_6"}}
{"MyType": "JobDisconnectedEvent"}
{"MyType": "JobReconnectFailedEvent"}
{"MyType": "JobEvictedEvent", "TerminatedNormally": false}
{"MyType": "ExecuteEvent", "ExecuteProps": {"CondorScratchDir": "/w/pilots/p2/1/execute/dir_6"}}
{"MyType": "JobEvictedEvent", "TerminatedNormally": true, "ReturnValue": 1}
{"MyType": "ExecuteEvent", "ExecuteProps": {"CondorScratchDir": "/w/pilots/p2/1/execute/dir_9"}}
{"MyType": "JobTerminatedEvent", "TerminatedNormally": true, "ReturnValue": %d}
`

func TestEventsBecomeAttempts(t *testing.T) {
	for code, want := range [][2]string{{history.Committed, history.Succeeded}, {history.Failed, history.Failed}} {
		j, over := &queued{record: history.Job{Task: 3, Number: 7}}, make(chan struct{})
		close(over)
		events := json.NewDecoder(tail{strings.NewReader(fmt.Sprintf(story, code) + `{"MyType": "Half`), over})
		for at := 0.0; ; at++ {
			var e event
			if err := events.Decode(&e); errors.Is(err, errOver) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			j.apply(e, at, map[string]string{"p1": "a", "p2": "b"})
		}
		var got []string
		for _, a := range j.record.Attempts {
			got = append(got, fmt.Sprint(a.ID, " ", a.Region, " ", a.BoundS, a.EndedS, " ", a.Outcome))
		}
		if j.record.State != want[0] || !slices.Equal(got, []string{
			"3.7.p1_1_dir_6 a 0 2 reclaimed", "3.7.p1_2_dir_6 a 3 5 lost", "3.7.p2_1_dir_6 b 7 8 failed", "3.7.p2_1_dir_9 b 9 10 " + want[1],
		}) {
			t.Errorf("exit code %d left the job %s, with %q", code, j.record.State, got)
		}
	}
}

func TestItRefusesWhatThePeerWouldBeSpared(t *testing.T) {
	for name, runs := range map[string]bool{"night": true, "stampede": true, "reclaim-wave": true, "faults": false, "ordeal": false, "deep-queue": false, "skims": false, "real-night": false} {
		s, err := generate.Generate(name, 1, generate.Options{Scale: 0.05, Length: 1, Data: 1})
		if err != nil {
			t.Fatal(err)
		}
		if err := supported(s); (err == nil) != runs {
			t.Errorf("%s: %v", name, err)
		}
		if Level(s); name != "deep-queue" && errors.Join(supported(s), s.Validate()) != nil {
			t.Errorf("%s, levelled: %v", name, errors.Join(supported(s), s.Validate()))
		}
	}
}

func TestEveryPauseAndCutEnds(t *testing.T) {
	s := &scenario.Scenario{Events: []scenario.Event{
		{TimeS: 1, Action: scenario.Partition, Kind: scenario.KindPilot, Target: "p", DurationS: 3},
		{TimeS: 2, Action: scenario.Pause, Kind: scenario.KindPilot, Target: "q", DurationS: 1},
	}}
	var got []string
	for _, m := range moves(s)[1:] {
		got = append(got, fmt.Sprint(m.TimeS, m.Action, m.Nodes))
	}
	if !slices.Equal(got, []string{"1partition[p]", "2pause[q]", "3resume[q]", "4resume[p]"}) {
		t.Error(got)
	}
}
