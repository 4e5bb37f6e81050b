package pace

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

// A story is what happens around a run that is to save every 160 s, by the second from its start. Zero is never.
type story struct {
	live                 bool
	listensFrom          int
	answersIn, storedIn  int // from a request to the live save, and from that until it is stored
	notice, frozen, ends int // the pilot is frozen from its first second up to frozen
	move                 bool
}

// tell plays a story, and lists the requests, the stops and the end.
func (s story) tell() string {
	start := time.Unix(1000, 0)
	job := &Job{Every: 160 * time.Second, Live: s.live, StartTime: time.Hour, Machine: &Lateness{}}
	facts := Facts{Now: start}
	run := job.Start(job.Every, 0, 0, facts)
	var told []string
	var answerAt, storeAt int
	var sent time.Duration
	stopped := false
	for second := max(s.frozen, 1); second <= s.ends; second++ {
		say := func(what string) { told = append(told, fmt.Sprint(second, " ", what)) }
		facts.Now = start.Add(time.Duration(second) * time.Second)
		facts.Notice, facts.Move = s.notice > 0 && second >= s.notice, s.move
		facts.Listens = func() bool { return second >= s.listensFrom }
		run.Woke(facts.Now, facts.Now, time.Second, 0)
		if position, awaited := run.Awaited(); awaited && second == answerAt {
			run.Answered()
			sent, storeAt = position, second+s.storedIn
		}
		if s.storedIn > 0 && second == storeAt {
			facts.Stored = sent
		}
		order, err := run.Steer(facts)
		switch {
		case errors.Is(err, ErrStopped):
			return strings.Join(append(told, fmt.Sprint(second, " start again")), ", ")
		case errors.Is(err, ErrGivenUp):
			return strings.Join(append(told, fmt.Sprint(second, " give up")), ", ")
		case order.Request == SaveAndExit:
			say("exit")
		case order.Request == SaveAndGoOn:
			say("save")
			answerAt = second + s.answersIn
		}
		was := stopped
		if stopped = !run.Until().IsZero() && !run.Until().After(facts.Now); stopped && !was {
			say("stop")
		}
	}
	return strings.Join(told, ", ")
}

func TestStories(t *testing.T) {
	for name, c := range map[string]struct {
		story
		want string
	}{
		"a save is asked for a sixteenth early":  {story{ends: 400}, "150 exit"},
		"a start is not work":                    {story{listensFrom: 200, ends: 400}, "300 exit"},
		"prompt saves stop nothing":              {story{live: true, answersIn: 1, storedIn: 5, ends: 460}, "150 save, 300 save, 450 save"},
		"a late save stops it, and then ends it": {story{live: true, answersIn: 1, storedIn: 30, ends: 400}, "150 save, 160 stop, 181 start again"},
		"a slow answer gets time":                {story{live: true, answersIn: 40, storedIn: 1, ends: 290}, "150 save"},
		"a notice lasts to the interval's end":   {story{notice: 20, ends: 400}, "20 exit, 160 give up"},
		"and at least a sixteenth":               {story{live: true, answersIn: 99, notice: 155, ends: 400}, "150 save, 155 exit, 165 give up"},
		"a move waits for the save":              {story{notice: 20, move: true, ends: 400}, "20 exit"},
		"a frozen pilot has granted no more":     {story{frozen: 900, ends: 901}, "900 start again"},
	} {
		if got := c.tell(); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestLostSavesAreAskedForSoonerAndThenLater(t *testing.T) {
	series := (&Job{Every: 64}).Begin()
	var got []string
	for range 8 {
		later := series.Lost()
		got = append(got, fmt.Sprint(int(series.Interval()), map[bool]string{true: "!"}[later]))
	}
	series.Saved()
	if want := "32 16 8 4 2 1 128! 256!"; strings.Join(got, " ") != want || series.Interval() != 64 {
		t.Errorf("the intervals are %v, and after a save %d", got, series.Interval())
	}
}

func TestAProgramIsBlamedOnlyOnceItHasHadTimeToStart(t *testing.T) {
	series := (&Job{Every: 10 * time.Second, StartTime: 30 * time.Second}).Begin()
	var got []time.Duration
	for blamed := false; !blamed && len(got) < 10; {
		got = append(got, series.Interval())
		blamed = series.Missed(Miss{Ran: series.Interval(), CutShort: true})
	}
	if want := "[10s 10s 10s 20s 40s]"; fmt.Sprint(got) != want {
		t.Errorf("it was given %v, want %s", got, want)
	}
}
