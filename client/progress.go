package client

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// Percent writes a share, rounded down so that 100% means all.
func Percent(share float64) string {
	if share < 0.1 {
		return fmt.Sprintf("%g%%", math.Floor(1000*share+1e-9)/10)
	}
	return fmt.Sprintf("%g%%", min(math.Floor(100*share+1e-9), 99+math.Floor(share)))
}

// TimeLeft writes how long a running task is expected to go on, or is empty if that is not known.
func TimeLeft(s *api.TaskStatus) string {
	if s.EtaS == nil || s.GetState() != Running {
		return ""
	}
	left := max(api.Duration(s.GetEtaS()), time.Second).Round(time.Second)
	if left > 10*time.Minute {
		left = left.Round(time.Minute)
	}
	return units.Duration(left).Human()
}

// Progress says how far a task has got, and how fast it goes: "41%, 3.6M entries, 210k entries/s".
func Progress(s *api.TaskStatus) string {
	text, unit := Percent(s.GetProgress()), "jobs"
	if s.GetEntriesDone() > 0 {
		text, unit = text+", "+brief(float64(s.GetEntriesDone()))+" entries", "entries"
	} else if s.GetSteps() > 0 {
		text, unit = fmt.Sprintf("%s, %d of %d steps", text, s.GetStepsDone(), s.GetSteps()), "steps"
	}
	switch rate := s.GetPerS(); {
	case rate >= 1:
		return fmt.Sprintf("%s, %s %s/s", text, brief(rate), unit)
	case rate >= 1.0/60:
		return fmt.Sprintf("%s, %s %s/min", text, brief(60*rate), unit)
	case rate > 0:
		return fmt.Sprintf("%s, %s %s/h", text, brief(3600*rate), unit)
	}
	return text
}

// Headway is Progress, and then the time left if that is known.
func Headway(s *api.TaskStatus) string {
	if left := TimeLeft(s); left != "" {
		return Progress(s) + ", about " + left + " left"
	}
	return Progress(s)
}

func brief(n float64) string {
	if n < 1000 {
		return fmt.Sprintf("%.3g", min(n, 999))
	}
	return strings.ReplaceAll(humanize.SIWithDigits(n, 1, ""), " ", "")
}
