package matchmaker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/syntax/units"
)

// soundPoll is three stores that have counted and read everything, of which the first is draining.
func soundPoll() storePoll {
	p := storePoll{answers: map[string]storeclient.Holding{}, reading: reading{ticket: "t"}}
	for _, name := range []string{"a", "b", "c"} {
		surveyed := storeclient.Generations{"a": "1", "b": "1", "c": "1"}
		delete(surveyed, name)
		p.stores = append(p.stores, &api.Node{Name: name, Role: api.Role_ROLE_STORE, Draining: name == "a"})
		p.answers[name] = storeclient.Holding{Generation: "1", Standing: &storeclient.Standing{
			Status: new(api.NodeStatus), Surveyed: surveyed, Draining: []string{"a"}, Read: true,
		}}
	}
	return p
}

func TestAStoreIsRemovedOnlyOnEvidenceFromThoseThatStay(t *testing.T) {
	repaired := func(p storePoll) {
		delete(p.answers, "a")
		p.answers["b"].Standing.Surveyed["a"], p.answers["c"].Standing.Surveyed["a"] = "", ""
	}
	for name, c := range map[string]struct {
		change func(storePoll)
		want   string
	}{
		"drained":            {func(storePoll) {}, ""},
		"in use":             {func(p storePoll) { p.stores[0].Draining = false }, "drain it"},
		"down or unheard":    {func(p storePoll) { delete(p.answers, "a") }, "still counting"},
		"down, and repaired": {repaired, ""},
		"down, with singles": {func(p storePoll) { repaired(p); p.answers["b"].Standing.Status.SingleCopies = 1 }, "one copy"},
		"unread":             {func(p storePoll) { p.answers["b"].Standing.Read = false }, "still reading"},
		"unreadable last":    {func(p storePoll) { p.answers["a"].Standing.Lost = 1 }, "last copies"},
	} {
		p := soundPoll()
		c.change(p)
		if got := removalProblems(p, "a", false); (len(got) == 0) != (c.want == "") || !strings.Contains(fmt.Sprint(got), c.want) {
			t.Errorf("%s: got %v, want %q", name, got, c.want)
		}
	}
}

func TestANearlyFullStoreFailsTheCheckOnlyWithoutRoomElsewhere(t *testing.T) {
	now := time.Now()
	for sites, fails := range map[string]bool{"a b": true, "a b c": false, "a b b": true, "a a a": false} {
		state := new(api.GridState)
		for i, site := range strings.Fields(sites) {
			status := &api.NodeStatus{UsedBytes: 50, FreeBytes: 50, CertificateExpiresMs: now.Add(60 * units.Day).UnixMilli()}
			if i == 0 {
				status.UsedBytes = 950
			}
			state.Nodes = append(state.Nodes, &api.NodeState{Node: &api.Node{Role: api.Role_ROLE_STORE, Site: site}, Up: true, Status: status})
		}
		group := replica.Status{Members: slices.Repeat([]replica.Member{{Voter: true, Healthy: true}}, 3)}
		if got := findProblems(state, evidence{group: group, audit: &audit{}}, now); (len(got) > 0) != fails {
			t.Errorf("with the first of the stores at %s nearly full: %v", sites, got)
		}
	}
}

func TestAnAuditFromBeforeARestoreIsNotTrusted(t *testing.T) {
	p := soundPoll()
	for _, answer := range p.answers {
		answer.Standing.Audited = p.generations()
	}
	for _, revived := range []bool{false, true} {
		p.answers["b"].Standing.Revived = revived
		if p.cannotHaveLost() == revived {
			t.Errorf("revived: %v, and trusted: %v", revived, revived)
		}
	}
}

func TestARemovalWaitsOutAPassingSingleCopy(t *testing.T) {
	looks := 0
	problems, err := reading{ticket: "t"}.await(t.Context(), func(reading) ([]problem, error) {
		p := soundPoll()
		looks++
		p.answers["b"].Standing.Status.SingleCopies = uint64(looks % 2)
		return removalProblems(p, "a", false), nil
	})
	if len(problems) > 0 || err != nil {
		t.Errorf("got %v, %v", problems, err)
	}
}

func TestAnAuditIsNotTrustedOverStoresThatItNeverSaw(t *testing.T) {
	for name, change := range map[string]func(*storePoll){
		"two have joined, and are silent": func(p *storePoll) { p.stores = append(p.stores, &api.Node{Name: "d"}, &api.Node{Name: "e"}) },
		"some have come and gone":         func(p *storePoll) { p.roll = roll(&api.Directory{Revoked: []string{"token"}}) },
	} {
		p := soundPoll()
		p.roll = roll(nil)
		for _, answer := range p.answers {
			answer.Standing.Audited = p.generations()
		}
		if change(&p); p.cannotHaveLost() {
			t.Errorf("it is trusted when %s", name)
		}
	}
}

// The warning of bug 104.
func TestACheckNamesTheStoresThatItHasNotRead(t *testing.T) {
	p := soundPoll()
	if warnings := p.unvouched(); len(warnings) > 0 {
		t.Errorf("with every store read: %q", warnings)
	}
	p.answers["a"].Standing.OnlyProbed, p.answers["c"].Standing.OnlyProbed = true, true
	if got := strings.Join(p.unvouched(), "\n"); !strings.Contains(got, "on a, c,") || !strings.Contains(got, "--deep") {
		t.Errorf("with a and c only probed: %q", got)
	}
}

// Bug 4940.
func TestAStalledLeaderNeedsNoCountsToRemoveASilentStore(t *testing.T) {
	uncounted := storeclient.Holding{Generation: "1", Standing: &storeclient.Standing{Status: new(api.NodeStatus)}}
	p := storePoll{
		stores:  []*api.Node{{Name: "silent"}, {Name: "leaving", Draining: true}, {Name: "c"}, {Name: "d"}},
		answers: map[string]storeclient.Holding{"leaving": uncounted, "c": uncounted, "d": uncounted},
	}
	for _, name := range []string{"silent", "leaving"} {
		for _, stalled := range []bool{false, true} {
			if got := removalProblems(p, name, stalled); (len(got) == 0) != (name == "silent" && stalled) {
				t.Errorf("to remove %s when stalled is %t: %v", name, stalled, got)
			}
		}
	}
}

// Bug 7003.
func TestAStoreIsNotRemovedWhileOutputsWouldBeLeftAtOneSite(t *testing.T) {
	for sites, refused := range map[string]bool{"x y z": true, "x y y": false} {
		p := soundPoll()
		for i, site := range strings.Fields(sites) {
			p.stores[i].Site = site
		}
		p.answers["b"].Standing.AtOneSite = 1
		if got := removalProblems(p, "a", false); strings.Contains(fmt.Sprint(got), "at one site") != refused {
			t.Errorf("with stores at %s: %v", sites, got)
		}
	}
}
