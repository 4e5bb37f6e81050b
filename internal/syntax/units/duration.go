package units

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"example.org/tess/internal/platform/lazy"
)

// Duration is a length of time that is never negative.
type Duration time.Duration

// Day is 24 hours.
const Day = 24 * time.Hour

var (
	termPattern  = lazy.Regexp(`^(\d+(?:\.\d*)?|\.\d+)[\s\p{Zs}]*([a-zµ]+)[\s\p{Zs}]*`)
	clockPattern = lazy.Regexp(`^(\d+):([0-5]\d):([0-5]\d)$`)
	// A capital M is months in other tools, unless it follows hours or comes before seconds.
	capitalM     = lazy.Regexp(`[\d.][\s\p{Zs}]*M(\PL|$)`)
	minutesAmong = lazy.Regexp(`(?i)h\pL*\PL+m|m\PL+s`)
)

// ErrMonthsOrMinutes is the refusal of a time such as 6M.
var ErrMonthsOrMinutes = errors.New("could be months or minutes: write days, as in 180d, or minutes, as in 6min")

// ParseDuration reads a time such as 90m, 1h30m, 7d, "2 hours" or 02:30:00. A bare number other
// than 0 is refused, because batch systems disagree on whether it counts seconds or minutes.
func ParseDuration(text string) (time.Duration, error) {
	if capitalM().MatchString(text) && !minutesAmong().MatchString(text) {
		return 0, fmt.Errorf("%q %w", text, ErrMonthsOrMinutes)
	}
	rest := clockPattern().ReplaceAllString(strings.ToLower(strings.TrimSpace(text)), "${1}h${2}m${3}s")
	if rest == "0" {
		return 0, nil
	}
	var total float64
	for {
		m := termPattern().FindStringSubmatch(rest)
		if m == nil || timeUnit(m[2]) == 0 {
			return 0, fmt.Errorf("%q is not a time: write it with a unit, like 30s, 90m, 2h or 7d", text)
		}
		n, err := strconv.ParseFloat(m[1], 64)
		total += math.Round(n * float64(timeUnit(m[2])))
		if err != nil || total >= math.MaxInt64 {
			return 0, fmt.Errorf("the time %q is too long", text)
		}
		rest = rest[len(m[0]):]
		if rest == "" {
			return time.Duration(total), nil
		}
	}
}

func timeUnit(name string) time.Duration {
	switch name {
	case "ns":
		return time.Nanosecond
	case "us", "µs":
		return time.Microsecond
	case "ms":
		return time.Millisecond
	case "s", "sec", "secs", "second", "seconds":
		return time.Second
	case "m", "min", "mins", "minute", "minutes":
		return time.Minute
	case "h", "hr", "hrs", "hour", "hours":
		return time.Hour
	case "d", "day", "days":
		return Day
	case "w", "week", "weeks":
		return 7 * Day
	}
	return 0
}

// Std converts to the standard library's type.
func (d Duration) Std() time.Duration { return time.Duration(d) }

// String gives an exact form without empty terms: 2h, not 2h0m0s.
func (d Duration) String() string {
	if d == 0 {
		return "0"
	}
	if d.Std()%Day == 0 && d.Std() > Day {
		return fmt.Sprintf("%dd", d.Std()/Day)
	}
	text := d.Std().String()
	if strings.HasSuffix(text, "m0s") {
		text = strings.TrimSuffix(text, "0s")
	}
	if strings.HasSuffix(text, "h0m") {
		text = strings.TrimSuffix(text, "0m")
	}
	return text
}

// Human rounds for display, as in "1h12m" or "4.2s".
func (d Duration) Human() string {
	grain := time.Millisecond
	switch t := d.Std(); {
	case t >= 2*Day:
		grain = time.Hour
	case t >= time.Hour:
		grain = time.Minute
	case t >= 10*time.Second:
		grain = time.Second
	case t >= time.Second:
		grain = 100 * time.Millisecond
	}
	if rounded := d.Std().Round(grain); rounded != 0 {
		return Duration(rounded).String()
	}
	return "0s"
}

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	t, err := ParseDuration(text)
	*d = Duration(t)
	return err
}

// Type implements pflag.Value.
func (*Duration) Type() string { return "time" }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }

// UnmarshalYAML reads a time, and names the line of a bad one.
func (d *Duration) UnmarshalYAML(node *yaml.Node) error { return atLine(node, d.Set(node.Value)) }
