package api

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// Covers reports whether a downtime is for a host of its site. A name without a domain stands for that host in any.
func (d *Downtime) Covers(host string) bool {
	own, _, _ := strings.Cut(host, ".")
	named, _, _ := strings.Cut(d.GetHost(), ".")
	return d.GetHost() == "" || strings.EqualFold(d.GetHost(), host) || strings.EqualFold(own, named) && (own == host || named == d.GetHost())
}

// Over reports whether a downtime has ended by itself.
func (d *Downtime) Over(now time.Time) bool {
	return d.GetUntilMs() != 0 && d.GetUntilMs() <= now.UnixMilli()
}

// EmptyingTime is how long before a downtime its jobs are told to leave: a lease in which to save, and half of one to tell them.
func (d *Directory) EmptyingTime() time.Duration { return d.Lease() * 3 / 2 }

// WorkLeft is for how long a host may still run a job that starts now. That is 0 while it is down, and limited is false if nothing is announced.
func (d *Directory) WorkLeft(site, host string, now time.Time) (left time.Duration, limited bool) {
	for _, down := range d.GetDowntimes() {
		if down.GetSite() == site && down.Covers(host) && !down.Over(now) {
			if until := max(time.UnixMilli(down.GetFromMs()).Sub(now)-d.EmptyingTime(), 0); !limited || until < left {
				left, limited = until, true
			}
		}
	}
	return left, limited
}

// Words describes a downtime, but for its site.
func (d *Downtime) Words() string {
	at := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.DateTime) + " UTC" }
	text := cmp.Or(d.GetHost(), "every host") + " is drained"
	if d.GetFromMs() != 0 {
		text = cmp.Or(d.GetHost(), "every host") + " is down from " + at(d.GetFromMs())
	}
	if d.GetUntilMs() != 0 {
		text += " until " + at(d.GetUntilMs())
	}
	if d.GetReason() != "" {
		text += fmt.Sprintf(" (%s)", d.GetReason())
	}
	return text
}
