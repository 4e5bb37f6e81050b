package hours

import (
	"example.org/tess/api"
)

// A Stint follows one attempt. Its zero value is one that has not begun, or has ended.
type Stint struct {
	account      *account
	site         *site
	first, heard float64 // the account's weight when it began, and when its pilot last told of it
	cores        uint32
	uploading    bool
	inherited    bool // its pilot's first figures will be of time that this leader has not counted
}

// An Attempt is what a Clerk needs to know of one as it begins.
type Attempt struct {
	Task         uint64
	SubmittedMs  int64
	Site, Region string
	Cores        uint32
	Inherited    bool
}

// Begin counts an attempt as running, unless it is counted already.
func (c *Clerk) Begin(s *Stint, at Attempt, now float64) {
	if s.account == nil {
		a := c.account(at.Task, at.SubmittedMs, now)
		a.running++
		*s = Stint{account: a, site: c.site(at.Site, at.Region), first: a.weight, heard: a.weight, cores: at.Cores, inherited: at.Inherited}
	}
}

// Hear takes an attempt's newest figures, and those before them.
func (c *Clerk) Hear(s *Stint, was, is *api.Usage, uploading bool, now float64) {
	a := s.account
	wall, stalled := is.GetWallS()-was.GetWallS(), is.GetStalledS()-was.GetStalledS()
	if a == nil || s.uploading || wall <= 0 && !uploading {
		return
	}
	read := float64(is.GetReadBytes() - is.GetKeptBytes() - was.GetReadBytes() + was.GetKeptBytes())
	a.advance(now)
	if stalled = min(stalled, wall); !s.inherited && (stalled > 0 || read > 0) {
		for _, why := range s.site.stall(max(stalled, 0), read, float64(is.GetMissedBytes()-was.GetMissedBytes())) {
			if why.part > 0 {
				a.move(why.key, (a.weight-s.heard)*why.part/wall)
				c.move(s.site.region.name, why.key, why.part*float64(s.cores), now-wall, now)
			}
		}
	}
	if s.heard, s.inherited = a.weight, false; uploading {
		s.uploading = true
		a.running, a.uploading = a.running-1, a.uploading+1
		s.site.region.uploading += float64(s.cores)
	}
}

// End takes an attempt's last figures, and those before them. Its steps could have run side by side.
func (c *Clerk) End(s *Stint, was *api.Usage, at *api.Attempt, steps uint32, now float64) {
	a, u := s.account, at.GetUsage()
	if a == nil {
		return
	}
	c.Hear(s, was, u, false, now)
	a.advance(now)
	if s.uploading {
		a.uploading--
		s.site.region.uploading -= float64(s.cores)
	} else {
		a.running--
	}
	computed, cause := u.GetWallS()-u.GetStalledS(), key{Rerun, s.site.name}
	switch at.GetOutcome() {
	case api.Outcome_OUTCOME_SUCCEEDED, api.Outcome_OUTCOME_PIECE_DONE:
		c.over(now-1e-3, now, func(p *sums, _, _ float64) {
			p.jobMs = max(p.jobMs, a.submittedMs+int64(1000*computed/float64(max(steps, 1))))
		})
	case api.Outcome_OUTCOME_RECLAIMED, api.Outcome_OUTCOME_LOST:
		cause.kind = Reclaim
		if !s.uploading { // its job waited for word of it
			a.move(cause, a.weight-s.heard)
		}
		fallthrough
	default:
		if lost := computed - max(u.GetSavedS()-u.GetResumedS(), 0); lost > 0 {
			a.move(cause, (s.heard-s.first)*lost/u.GetWallS())
			until := min(now, float64(at.GetStartedMs())/1000-c.epoch+u.GetWallS())
			c.move(s.site.region.name, cause, lost*float64(s.cores), until-lost, until)
		}
	}
	*s = Stint{}
}
