package pilot_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/pilot"
)

func TestRepeatedLostAndLateMessagesChangeNothing(t *testing.T) {
	s := newScript(t, 60, pilot.Config{AnyUser: true})
	s.startStores(s.next())
	b := s.binding(0, "ada", "echo $$ $(date +%N)")
	first := s.next()
	first.bind(b, b)
	s.after(first).bind(b)

	lost := s.report()
	lost.answer <- nil
	again := s.expect("repeating the report", func(c *call) bool { return c.GetSeq() > lost.GetSeq() })
	if r := again.GetReports(); len(r) != 1 || len(again.GetHeld()) != 0 || r[0].GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED ||
		string(r[0].GetStored().GetManifestHash()) != string(lost.GetReports()[0].GetStored().GetManifestHash()) {
		t.Fatalf("after a lost reply the pilot says %v", again.SyncRequest)
	}
	again.answer <- &api.SyncResponse{Seq: again.GetSeq(), Settled: []*api.AttemptID{b.GetId()}}

	late := s.after(again)
	late.answer <- &api.SyncResponse{Seq: first.GetSeq(), Bindings: []*api.Binding{b}}
	if c := s.after(late); len(c.GetHeld())+len(c.GetReports()) != 0 {
		t.Errorf("a late response brought a settled attempt back: %v", c.SyncRequest)
	}
}

func TestOutputsAreHeldUntilThereAreStores(t *testing.T) {
	s := newScript(t, 1, pilot.Config{AnyUser: true})
	s.next().bind(s.binding(0, "ada", "echo result"))
	uploading := func(c *call) bool {
		return len(c.GetHeld()) == 1 && c.GetHeld()[0].GetPhase() == api.Held_PHASE_UPLOADING
	}
	s.startStores(s.expect("after two leases of uploading", func(c *call) bool { return uploading(c) && c.GetHeld()[0].GetUsage().GetWallS() > 2 }))
	if r := s.report().GetReports()[0]; r.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || r.GetStored().GetSize() != 7 {
		t.Errorf("got %v", r)
	}
}

// sleeping reports whether a process sleeps for the given, unusual time.
func sleeping(seconds string) bool { return len(sleepers(seconds)) > 0 }

// sleepers returns the ids of the processes that do.
func sleepers(seconds string) (ids []int) {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range files {
		if args, _ := os.ReadFile(file); string(args) == "sleep\x00"+seconds+"\x00" {
			id, _ := strconv.Atoi(filepath.Base(filepath.Dir(file)))
			ids = append(ids, id)
		}
	}
	return ids
}

func TestStoppedAttemptIsKilledAndCanBeWatchedUntilThen(t *testing.T) {
	s := newScript(t, 60, pilot.Config{AnyUser: true})
	mark := fmt.Sprint("801.", os.Getpid())
	b := s.binding(0, "ada", "echo hello; exec sleep "+mark)
	s.next().bind(b)
	c := s.expect("while the job runs", func(*call) bool { return sleeping(mark) })
	for len(c.GetPeeked()) == 0 || c.GetPeeked()[0].GetStdout().GetNext() != 6 {
		c.answer <- &api.SyncResponse{Seq: c.GetSeq(), Peeks: []*api.Peek{{Id: b.GetId(), StdoutFrom: 1}}}
		c = s.after(c)
	}
	if got := string(c.GetPeeked()[0].GetStdout().GetData()); got != "ello\n" {
		t.Errorf("peeked %q", got)
	}
	c.answer <- &api.SyncResponse{Seq: c.GetSeq(), Stop: []*api.AttemptID{b.GetId()}}
	if c := s.expect("after the job is killed", func(*call) bool { return !sleeping(mark) }); len(c.GetHeld())+len(c.GetReports()) != 0 {
		t.Errorf("a stopped attempt is still listed: %v", c.SyncRequest)
	}
}

func TestIdlePilotSaysGoodbye(t *testing.T) {
	s := newScript(t, 60, pilot.Config{AnyUser: true, IdleExit: 2 * time.Second})
	c := s.expect("saying that it leaves", (*call).GetLeaving)
	c.answer <- &api.SyncResponse{}
	must(t, s.gone())
}

func TestOrphanEndsItselfAndItsJobs(t *testing.T) {
	s := newScript(t, 0.2, pilot.Config{AnyUser: true, IdleExit: 3 * time.Second})
	mark := fmt.Sprint("802.", os.Getpid())
	// Looking through a busy machine's processes can outlast the idle time, so the binding goes first.
	for started := false; !started; started = sleeping(mark) {
		s.next().bind(s.binding(0, "ada", "exec sleep "+mark))
	}
	if err := s.silence(); err == nil || !strings.Contains(err.Error(), "no word from the grid") || sleeping(mark) {
		t.Errorf("left with %v", err)
	}
}

// silence answers as a relay that has lost the leader, until the pilot leaves.
func (s *script) silence() error {
	for timeout := time.After(3 * time.Minute); ; {
		select {
		case c := <-s.calls:
			c.answer <- &api.SyncResponse{LeaderSilent: true}
		case err := <-s.left:
			return err
		case <-timeout:
			s.t.Fatal("the pilot stays")
		}
	}
}

func TestOrphanWithNothingLeavesByItsIdleLimit(t *testing.T) {
	s := newScript(t, 60, pilot.Config{AnyUser: true, IdleExit: time.Second})
	must(t, s.silence())
}

func TestOrphanLeavesOnlyAfterHoldingItsResult(t *testing.T) {
	s := newScript(t, 0.4, pilot.Config{AnyUser: true, IdleExit: 3 * time.Second})
	c := s.next()
	began := time.Now()
	c.bind(s.binding(0, "ada", "echo result"))
	if err := s.silence(); err == nil || !strings.Contains(err.Error(), "no word from the grid") {
		t.Errorf("left with %v", err)
	}
	if stayed := time.Since(began); stayed < 240*400*time.Millisecond {
		t.Errorf("gave up a result only %v after its job began", stayed)
	}
}
