package state

import (
	"cmp"
	"math"
	"slices"
)

// A program that its pilot saves (spec.Saving.Images) may turn out to be one that cannot be saved, and its image resumes only on a machine
// of the same class. So such jobs count as saving only once one of their task has stored an image, and a run only while it goes on storing them.
// A job that has an image waits for a machine of its class, but no longer than starting again would cost. journal/auto-save-planning.md has the figures.

// classGoneLeases is how long a job waits for a class of which no machine is left, in case one returns.
const classGoneLeases = 10

// machineClass is the pilots of one class, in one region.
type machineClass struct {
	pilots  int
	emptied float64
	site    string // of them all, unless it has had several
}

// CountClass counts a pilot that joins, or with a sign of -1 leaves.
func (s *Grid) CountClass(p *Pilot, sign int) {
	r, class := p.Shape.Region, p.Machine.Class
	if class == "" {
		return
	} else if r.classes == nil {
		r.classes = map[string]machineClass{}
	}
	c := r.classes[class]
	if c.pilots == 0 {
		c.site = p.Machine.Site
	} else if c.site != p.Machine.Site {
		c.site = ""
	}
	r.classes[class] = machineClass{c.pilots + sign, s.Now, c.site}
	if r.classes[class].pilots == 0 {
		for name, c := range r.classes {
			if c.pilots == 0 && s.Now-c.emptied > classGoneLeases*s.Config.Lease {
				delete(r.classes, name)
			}
		}
	}
}

// OnlyAtOneSite reports whether the machines of a class would all go down together.
func (s *Grid) OnlyAtOneSite(class string) bool {
	sites := 0
	for _, r := range s.Regions {
		if c := r.classes[class]; c.pilots > 0 && c.site == "" {
			return false
		} else if c.pilots > 0 {
			sites++
		}
	}
	return sites == 1
}

// MayResume reports whether r has, or has just had, a machine on which j could go on from its image. Any will do if it has none.
func (s *Grid) MayResume(j *Job, r *Region) bool {
	if j.Image == "" {
		return true
	}
	c, known := r.classes[j.Image]
	return known && (c.pilots > 0 || s.Now-c.emptied < classGoneLeases*s.Config.Lease)
}

// OutOfDate reports whether a waiting job is to give up its image, or now counts as saving. UpdateImage then makes it so.
func (s *Grid) OutOfDate(j *Job) bool {
	return s.givesUpImage(j) || !j.Saves && j.Task.imaged() && j.Earlier == 0
}

// UpdateImage is for a job that no sum counts just now. The caller estimates it again.
func (s *Grid) UpdateImage(j *Job) {
	if s.givesUpImage(j) {
		j.Image, j.Done, j.AtLeast = "", 0, max(j.AtLeast, float32(j.Done))
	}
	j.Saves = j.Saves || j.Task.imaged() && j.Earlier == 0
}

func (s *Grid) givesUpImage(j *Job) bool { return j.Image != "" && s.ImageWait(j) == 0 }

// ImageWait is how much longer a job waits for a machine that can resume its image.
func (s *Grid) ImageWait(j *Job) float64 {
	unheard := s.Now < s.Config.Lease // a new leader may not know the machines yet
	if j.Image == "" || !unheard && !slices.ContainsFunc(s.Regions, func(r *Region) bool { return s.MayResume(j, r) }) {
		return 0
	}
	atStake := cmp.Or(j.Done, float64(j.Length)*j.LongestStep()/2) // after its first step, only whole steps are known
	return max(j.Entered+atStake-s.lostToClass(j)-s.Now, 0)
}

// lostToClass is how much longer j would take at the one site that can resume its image than on the fast machines of that region.
func (s *Grid) lostToClass(j *Job) float64 {
	if j.Resume == nil || !s.InPeril(j) || !s.OnlyAtOneSite(j.Image) {
		return 0
	}
	site := s.Speeds.sites[j.Resume.classes[j.Image].site]
	if site == nil {
		return 0
	}
	all := s.Speeds.all.Common(0)
	return max(float64(j.Length)*(math.Exp(all-site.Common(all))-1/(1+j.Resume.fast)), 0) / 2 // since neither speed is sure
}

func (t *Task) imaged() bool { return t.Saving.Images && !t.Saving.ByStep }

// Stored takes word that v has stored a save of its own.
func (v *Run) Stored() {
	if j := v.Job; j.Task.Saving.Images {
		j.Task.Saving.ByStep, j.Image = false, v.Pilot.Machine.Class
	}
}

// Unsaved takes word of how much v has worked since its last stored save. One whose images have lapsed would lose that, so it does not move.
func (v *Run) Unsaved(seconds float64) {
	j := v.Job
	if !j.Task.Saving.Images {
		return
	}
	if v.Lapsed = seconds >= 2*j.Task.Saving.Every; v.Lapsed && v.Saved {
		v.Saved, v.Movable, v.Leaving = false, false, false
	}
	if j.All <= 1 {
		j.Saves = (v.Saved || j.Task.imaged()) && !v.Lapsed
	}
}
