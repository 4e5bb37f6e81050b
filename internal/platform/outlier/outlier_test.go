package outlier_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/tess/internal/platform/outlier"
)

const (
	window = 4 * time.Second
	look   = window / outlier.Looks
)

type paces = map[string]outlier.Pace

// A bench is a group and its clock. Members named "far" have a higher rank.
type bench struct {
	outlier.Group
	now time.Duration
}

// serving is a look's worth of so many callers, who get so many MB a second together, in calls of a MB.
func serving(callers int, rate float64) outlier.Pace {
	return outlier.Pace{Busy: look, Waited: look * time.Duration(callers), Calls: int64(rate), Bytes: int64(rate * 1e6)}
}

// run notes the same paces at each of some looks, and counts those after which a was slow.
func (b *bench) run(looks int, each paces) (slow int) {
	for range looks {
		for name, p := range each {
			b.Note(name, len(name), p)
		}
		b.now += look
		if b.Look(b.now, outlier.Rule{Window: window, Floor: 50 * time.Millisecond}); b.Verdict("a") == outlier.Slow {
			slow++
		}
	}
	return slow
}

func TestOnlyAMemberThatIsFarBehindItsPeersIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		each paces
		want []string
	}{
		"one of three crawls":           {paces{"a": serving(4, 1), "b": serving(4, 100), "c": serving(4, 90)}, []string{"a"}},
		"one brings nothing":            {paces{"a": serving(4, 0), "b": serving(4, 100)}, []string{"a"}},
		"all crawl":                     {paces{"a": serving(4, 1), "b": serving(4, 2), "c": serving(4, 3)}, nil},
		"all bring nothing":             {paces{"a": serving(40, 0), "b": serving(1, 0)}, nil},
		"most crawl":                    {paces{"a": serving(4, 1), "b": serving(4, 1), "c": serving(4, 1), "d": serving(4, 100)}, nil},
		"one has the crowd":             {paces{"a": serving(400, 5), "b": serving(1, 5)}, nil},
		"one has little of a full link": {paces{"a": serving(1, 1), "b": serving(20, 20)}, nil},
		"one is quick enough":           {paces{"a": serving(4, 100), "b": serving(4, 5000)}, nil},
		"one has the large calls":       {paces{"a": serving(1, 1), "b": {Busy: look, Waited: look, Calls: 100, Bytes: 1e6}}, nil},
		"one has the small calls":       {paces{"a": {Busy: look, Waited: look, Calls: 6, Bytes: 1e5}, "b": serving(1, 6)}, nil},
		"the far one is slower":         {paces{"a": serving(4, 100), "far": serving(4, 1)}, nil},
		"the near one is slower":        {paces{"a": serving(4, 1), "far": serving(4, 100)}, []string{"a"}},
		"calls without bytes":           {paces{"a": outlier.Of(look, 0), "b": outlier.Of(look/100, 0)}, []string{"a"}},
	} {
		var b bench
		if b.run(outlier.Looks-1, c.each); len(b.Outliers()) > 0 {
			t.Errorf("%s: %v are slow within a window", name, b.Outliers())
		}
		if b.run(1, c.each); !slices.Equal(b.Outliers(), c.want) {
			t.Errorf("%s: %v are slow, want %v", name, b.Outliers(), c.want)
		}
	}
}

func TestOneLongStallCondemnsNobody(t *testing.T) {
	var b bench
	well := paces{"a": serving(4, 100), "b": serving(4, 100)}
	if b.run(9, well)+b.run(1, paces{"a": outlier.Of(time.Hour, 0), "b": well["b"]})+b.run(9, well) > 0 {
		t.Error("it was slow")
	}
}

func TestPeersThatWereQuickOnlyEarlierRaiseADoubt(t *testing.T) {
	for rate, want := range map[float64]outlier.Verdict{1: outlier.Sound, 100: outlier.Slow} {
		var b bench
		b.run(9, paces{"a": serving(4, 100), "b": serving(4, 100)})
		if b.run(9, paces{"a": serving(4, 1)}); b.Verdict("a") != outlier.Doubted {
			t.Errorf("with no peer at work its verdict is %v", b.Verdict("a"))
		}
		if b.run(1, paces{"b": serving(4, rate)}); b.Verdict("a") != want {
			t.Errorf("beside a peer at %v its verdict is %v, want %v", rate, b.Verdict("a"), want)
		}
	}
}

func condemned() *bench {
	b := &bench{}
	b.run(outlier.Looks, paces{"a": serving(4, 1), "b": serving(4, 100)})
	return b
}

func TestAnOutlierRestsForAsLongAsItsSamplesAreSlow(t *testing.T) {
	b := condemned()
	if slow := b.run(500, paces{"a": outlier.Of(look/2, 1<<18)}); slow != 500 {
		t.Errorf("it was slow at %d looks of 500", slow)
	}
	if slow := b.run(500, paces{"a": outlier.Of(time.Millisecond, 1<<18)}); slow > 4*outlier.Looks {
		t.Errorf("it was slow for %d looks after it had recovered", slow)
	}
}

func TestAnOutlierThatOnlyRealWorkShowsIsTriedEverMoreRarely(t *testing.T) {
	b, used := condemned(), 0
	for range 10_000 {
		each := paces{"b": serving(4, 100)}
		if b.Verdict("a") != outlier.Slow {
			each["a"], used = serving(4, 1), used+1
		}
		b.run(1, each)
	}
	if used == 0 || used > 100 {
		t.Errorf("it was in use at %d looks of 10,000", used)
	}
}

func TestAnOutlierIsTakenBackOnceItsPeersDoNoBetter(t *testing.T) {
	if slow := condemned().run(20, paces{"b": serving(8, 1.5)}); slow > outlier.Looks {
		t.Errorf("it was slow for %d more looks", slow)
	}
	if slow := condemned().run(20, paces{"b": serving(800, 100)}); slow != 20 {
		t.Errorf("a peer with a crowd brought it back after %d looks", slow)
	}
}

func TestOneMemberAlwaysRemains(t *testing.T) {
	for seed := range uint64(200) {
		random, b := rand.New(rand.NewPCG(seed, 0)), bench{}
		size := 2 + random.IntN(4)
		for range 50 {
			each := paces{}
			for i := range size {
				if random.IntN(4) > 0 {
					each[fmt.Sprint(i)] = serving(1+random.IntN(20), math.Pow(10, 5*random.Float64()-2))
				}
			}
			if b.run(1+random.IntN(8), each); len(b.Outliers()) == size {
				t.Fatalf("seed %d: all %d are slow", seed, size)
			}
		}
	}
}

func TestAMeterCountsCallsThatAreStillUnderWay(t *testing.T) {
	var m outlier.Meter
	m.Shift(10, 1)
	m.Shift(12, 1)
	m.Shift(15, -1)
	m.Did(1, 7)
	if got, want := m.Take(20), (outlier.Pace{Busy: 10, Waited: 13, Calls: 1, Bytes: 7}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	m.Shift(21, -1)
	if got, want := m.Take(30), (outlier.Pace{Busy: 1, Waited: 1}); got != want {
		t.Errorf("then got %v, want %v", got, want)
	}
}

func TestTheEndOfALongCallDoesNotClearAMember(t *testing.T) {
	var g outlier.Group
	for i := range int64(outlier.Looks) {
		g.Note("a", 0, outlier.Pace{Busy: look, Waited: look, Calls: i % 2})
		g.Note("b", 0, outlier.Of(look/100, 0))
		g.Look(time.Duration(i+1)*look, outlier.Rule{Window: window, Floor: look})
	}
	if g.Verdict("a") != outlier.Slow {
		t.Error("calls of twice the floor were not slow")
	}
}

func TestASampleThatOutlastsALookCountsWhole(t *testing.T) {
	var b bench
	b.Condemn(0, outlier.Rule{Window: window}, "a", 1, outlier.Of(time.Minute, 0), outlier.Of(look, 0))
	if slow := b.run(100, paces{"a": serving(1, 0)}); slow != 100 {
		t.Errorf("it was slow at %d looks of 100", slow)
	}
}
