package web

import (
	"fmt"
	"html/template"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/units"
)

func templateFuncs() template.FuncMap {
	return template.FuncMap{
		"n":         func(n uint32) string { return grouped(int64(n)) },
		"n64":       func(n uint64) string { return grouped(int64(n)) },
		"grouped":   grouped,
		"bytes":     func(n int64) string { return units.Size(n).Human() },
		"rate":      func(n float64) string { return units.Size(n).Human() + "/s" },
		"seconds":   func(s float64) string { return units.Duration(api.Duration(s)).Human() },
		"ago":       func(ms int64) string { return humanize.Time(time.UnixMilli(ms)) },
		"share":     share,
		"part":      func(part, whole float64) string { return share(int64(1000*part), int64(1000*whole)) },
		"amount":    func(n float64) string { return units.Size(n).Human() },
		"heat":      func(part, whole int64) int64 { return min(5, (5*part+whole-1)/max(whole, 1)) },
		"command":   client.CommandLine,
		"versioned": client.Versioned,
		"outcome":   client.OutcomeWord,
		"inc":       func(i int) int { return i + 1 },
		"counts":    counts,
		"finish":    finish,
		"progress":  client.Progress,
		"percent":   client.Percent,
		"stepsDone": stepsDone,
		"prose":     prose,
	}
}

func grouped(n int64) string { return humanize.Comma(n) }

func share(part, whole int64) string {
	if whole == 0 {
		return "–"
	}
	// Rounded down, so that 100% means all.
	return humanize.FtoaWithDigits(100*float64(part)/float64(whole), 1) + "%"
}

// count is the jobs in one state, and their stretch of a bar 100 wide.
type count struct {
	State    string
	Jobs     uint32
	X, Width string
}

func counts(s *api.TaskStatus) []count {
	all := []count{
		{State: client.Committed, Jobs: s.GetCommitted()}, {State: client.Failed, Jobs: s.GetFailed()},
		{State: client.Cancelled, Jobs: s.GetCancelled()}, {State: client.Running, Jobs: s.GetRunning()},
		{State: client.Held, Jobs: s.GetHeld()}, {State: client.Queued, Jobs: s.GetQueued()},
	}
	x := 0.0
	for i, c := range all {
		width := 100 * float64(c.Jobs) / float64(max(s.GetTotal(), 1))
		if c.Jobs > 0 {
			width = max(width, 0.5) // one failure in a million still shows
		}
		all[i].X, all[i].Width = fmt.Sprintf("%.2f", min(x, 100-width)), fmt.Sprintf("%.2f", width)
		x += width
	}
	return all
}

// stepsDone is the stretch of the bar for the finished steps of jobs that have yet to commit.
func stepsDone(s *api.TaskStatus) count {
	each := 100 / float64(max(s.GetTotal(), 1))
	x, width := each*float64(s.GetCommitted()+s.GetFailed()+s.GetCancelled()), 100*s.GetProgress()-each*float64(s.GetCommitted())
	return count{X: fmt.Sprintf("%.2f", x), Width: fmt.Sprintf("%.2f", max(width, 0))}
}

func finish(s *api.TaskStatus) string {
	if s.GetEndedMs() != 0 {
		return "took " + units.Duration(time.Duration(s.GetEndedMs()-s.GetSubmittedMs())*time.Millisecond).Human()
	}
	if s.GetState() == client.Held {
		return "not while it is held"
	}
	if left := client.TimeLeft(s); left != "" {
		return "in about " + left
	}
	return "not known yet"
}

// phrase is a stretch of a sentence: plain text, or a command, which may lead to a job's logs.
type phrase struct {
	Text, Task, Job string
	Code            bool
}

// sentence is a line of `tess why`.
type sentence struct {
	Detail  bool
	Phrases []phrase
}

func prose(line string) sentence {
	s := sentence{Detail: strings.HasPrefix(line, " ")}
	for i, text := range strings.Split(strings.TrimSpace(line), "`") {
		p := phrase{Text: text, Code: i%2 == 1 && strings.HasPrefix(text, "tess ")}
		if i > 0 && !p.Code && !s.Phrases[i-1].Code { // as in a program's own error
			p.Text = "`" + text
		}
		if name, ok := strings.CutPrefix(text, "tess logs "); ok && p.Code {
			p.Task, p.Job, _ = strings.Cut(name, ".")
		}
		s.Phrases = append(s.Phrases, p)
	}
	return s
}
