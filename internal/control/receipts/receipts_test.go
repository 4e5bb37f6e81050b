package receipts

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
)

// A store is how one stands now. Stores a and b gave their receipts under the holdings "1".
type store struct {
	holdings  string
	down, has bool
	cut       bool // from the leader, while the other stores reach it
}

func newChecker(holdings string, stores ...store) (c *Checker, object []*api.Stored, questions *int) {
	keys, stored, questions := auth.NewKeyring(auth.DeriveKeys(1, []byte{1})), &api.Stored{Object: "task/1/0/1/"}, new(int)
	stored.Receipts = []string{keys.ReceiptUnder(holdings, "a", stored), keys.ReceiptUnder(holdings, "b", stored)}
	var nodes []*api.NodeState
	answers, hearsay := map[string]storeclient.Holding{}, map[string][]bool{}
	for i, s := range stores {
		name := string(rune('a' + i))
		nodes = append(nodes, &api.NodeState{Node: &api.Node{Name: name, Role: api.Role_ROLE_STORE}, Up: !s.down && !s.cut, Status: &api.NodeStatus{Holdings: s.holdings}})
		if s.cut {
			hearsay[name] = []bool{s.has}
		} else if !s.down {
			answers[name] = storeclient.Holding{Has: []bool{s.has}}
		}
	}
	return &Checker{
		Nodes:       func() []*api.NodeState { return slices.Clone(nodes) },
		LongSilence: func() time.Duration { return 10 * time.Minute },
		Holds: func(context.Context, []*api.Node, []storeclient.ID) map[string]storeclient.Holding {
			*questions++
			return answers
		},
		AskThrough: func(_ context.Context, through []*api.Node, _ []string, _ []storeclient.ID) map[string]storeclient.Holding {
			return map[string]storeclient.Holding{through[0].GetName(): {Others: hearsay}}
		},
	}, []*api.Stored{stored}, questions
}

func TestAReceiptCountsOnlyWhileItsCopyExists(t *testing.T) {
	same, restarted, emptied := store{holdings: "1", has: true}, store{holdings: "2", has: true}, store{holdings: "2"}
	down := store{holdings: "1", down: true}
	for name, c := range map[string]struct {
		holdings  string
		stores    []store
		want      Verdict
		questions int
	}{
		"nothing changed":        {"1", []store{same, same, down}, Kept, 0},
		"both restarted":         {"1", []store{restarted, restarted, emptied}, Kept, 1},
		"both emptied":           {"1", []store{emptied, emptied, emptied}, Gone, 1},
		"one emptied":            {"1", []store{same, emptied, emptied}, Pending, 1},
		"one emptied, repaired":  {"1", []store{same, emptied, restarted}, Kept, 1},
		"one removed":            {"1", []store{same}, Pending, 1},
		"one emptied, one down":  {"1", []store{down, emptied, emptied}, Pending, 1},
		"older stores":           {"", []store{{has: true}, {has: true}}, Kept, 1},
		"older stores, emptied":  {"", []store{{}, {}}, Gone, 1},
		"an answer beats a word": {"1", []store{{holdings: "1"}, emptied}, Gone, 1},
	} {
		checker, object, questions := newChecker(c.holdings, c.stores...)
		if got := checker.Check(t.Context(), object)[0]; got != c.want || *questions != c.questions {
			t.Errorf("%s: got verdict %d after %d questions, want %d after %d", name, got, *questions, c.want, c.questions)
		}
	}
}

func TestASilentStoreIsNotWaitedForWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checker, object, _ := newChecker("1", store{down: true}, store{holdings: "2"})
		for minute := range 12 {
			if got := checker.Check(t.Context(), object)[0]; (got == Missing) != (minute >= 10) || got == Kept {
				t.Errorf("after %d minutes the verdict is %d", minute, got)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestAStoreThatIsCutOffFromTheLeaderIsAskedThroughTheOthers(t *testing.T) {
	holder, bystander := store{holdings: "1", has: true}, store{holdings: "1"}
	cut, cutAndEmptied := store{holdings: "1", cut: true, has: true}, store{holdings: "1", cut: true}
	for name, c := range map[string]struct {
		stores []store
		want   Verdict
	}{
		"one holder":      {[]store{cut, holder, bystander}, Kept},
		"both holders":    {[]store{cut, cut, bystander}, Kept},
		"one emptied":     {[]store{cutAndEmptied, holder, bystander}, Pending},
		"both emptied":    {[]store{cutAndEmptied, cutAndEmptied, bystander}, Gone},
		"the other down":  {[]store{cut, {down: true}, bystander}, Pending},
		"nobody to reach": {[]store{cut, cut, cut}, Pending},
	} {
		checker, object, _ := newChecker("1", c.stores...)
		if got := checker.Check(t.Context(), object)[0]; got != c.want {
			t.Errorf("%s: got verdict %d, want %d", name, got, c.want)
		}
	}
}

func TestAStoreThatIsHeardOnlyThroughOthersIsWaitedForOnce(t *testing.T) {
	checker, object, _ := newChecker("1", store{cut: true, has: true}, store{holdings: "1", has: true})
	checker.Check(t.Context(), object)
	if asked := checker.worthAsking(checker.Nodes()); len(asked) != 1 {
		t.Errorf("the next question goes to %v", asked)
	}
}
