package pace

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// runUntilStopped plays one run of a program that catches its signal at once, answers only once it has started,
// and whose saves take so long to store that it must start again after each. It reports whether the run was only for timing.
func runUntilStopped(t *testing.T, job *Job, facts *Facts, startup time.Duration) (timing bool) {
	began := facts.Now
	run := job.Start(job.Every, facts.Stored, 0, *facts)
	if run.Timing() {
		job.Barren++
	}
	var sent time.Duration
	var storedAt time.Time
	for range 1000 {
		facts.Now = facts.Now.Add(time.Second)
		run.Woke(facts.Now, facts.Now, time.Second, 0)
		if position, awaited := run.Awaited(); awaited && facts.Now.Sub(began) >= startup {
			run.Answered()
			sent, storedAt = position, facts.Now.Add(job.Every/5)
		}
		if facts.Now.Equal(storedAt) {
			facts.Stored = sent
		}
		if _, err := run.Steer(*facts); errors.Is(err, ErrStopped) {
			return run.Timing()
		}
	}
	t.Fatal("the run was never stopped")
	return false
}

func TestAStartThatIsJustUnderAnIntervalIsTimedByTheThirdRun(t *testing.T) {
	for startup, want := range map[time.Duration]time.Duration{0: 0, 48 * time.Second: 48 * time.Second, 149 * time.Second: 149 * time.Second} {
		job := &Job{Every: 160 * time.Second, Live: true, StartTime: time.Hour, Machine: &Lateness{}}
		facts := Facts{Now: time.Unix(1000, 0), Listens: func() bool { return true }}
		var timed []bool
		for range 4 {
			timed = append(timed, runUntilStopped(t, job, &facts, startup))
		}
		if !slices.Equal(timed, []bool{false, false, true, false}) || job.Startup != want {
			t.Errorf("a start of %s is taken to last %s, and the runs for timing were %v", startup, job.Startup, timed)
		}
	}
}

// workOfEachRun plays a program that catches SIGTERM at once, but exits only once it has started and then written its state.
func workOfEachRun(startup, writing int) (work []int) {
	job := &Job{Every: 160 * time.Second, StartTime: time.Hour, Machine: &Lateness{}}
	facts, series := Facts{Now: time.Unix(1000, 0), Listens: func() bool { return true }}, job.Begin()
	for len(work) < 3*exitsPerTiming {
		run, asked := job.Start(job.Every, facts.Stored, 0, facts), 0
		for second := 1; asked == 0 || second <= max(asked, startup)+writing; second++ {
			facts.Now = facts.Now.Add(time.Second)
			run.Woke(facts.Now, facts.Now, time.Second, 0)
			if order, _ := run.Steer(facts); order.Request == SaveAndExit {
				asked = second
			}
		}
		if end := run.End(); run.Timing() {
			job.Barren++
		} else {
			series.Saved()
			facts.Stored, work = end.Position, append(work, max(asked-startup, 0))
		}
	}
	return work
}

func TestAProgramThatExitsToSaveGetsAnIntervalOfWorkAndNoMore(t *testing.T) {
	for _, startup := range []int{0, 100, 150, 160, 200, 500} {
		for _, writing := range []int{1, 100} {
			if work := workOfEachRun(startup, writing); slices.Max(work) > 160 || slices.Min(work[exitsPerTiming:]) < 140 {
				t.Errorf("with %d s to start and %d s to save, its runs worked for %v", startup, writing, work)
			}
		}
	}
}
