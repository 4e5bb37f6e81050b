package virtual

import (
	"math"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/site/job/pace"
)

// This file is the part of product.go for programs that their pilots save: `tess submit --auto-save`.
// Each site's machines are a class of their own, as if no two sites had the same processors and kernel.

// What a pilot takes, in real units, as measured.
const (
	pauseBytesPerS = 1e9   // of memory, while the program is stopped
	scanBytesPerS  = 1.7e9 // of memory, to find what has changed
	packBytesPerS  = 0.5e9 // of the memory that has
	// realCheckpointBytes is what a scenario's checkpoints stand for, and so gives its scale of bytes.
	realCheckpointBytes = 100e6
)

// Images says what became of the jobs that their pilots save. Minutes are those that the scenario stands for.
type Images struct {
	Stored  int `json:"stored"`
	Resumed int `json:"resumed"`
	Refused int `json:"refused"` // since the job went to another class of machine
	// The work that each interruption cost, that of a later refusal included.
	LostOnNotice Losses `json:"lost_on_notice_min"`
	LostWithout  Losses `json:"lost_without_notice_min"`
}

// Losses are those of some interruptions.
type Losses struct {
	Count  int     `json:"count"`
	Median float64 `json:"median"`
	Mean   float64 `json:"mean"`
	P90    float64 `json:"p90"`

	all []*float64
}

func (l *Losses) sum(minute float64) {
	var all []float64
	for _, lost := range l.all {
		all, l.Mean = append(all, *lost/minute), l.Mean+*lost/minute/float64(len(l.all))
	}
	if slices.Sort(all); len(all) > 0 {
		l.Count, l.Median, l.P90 = len(all), all[len(all)/2], all[len(all)*9/10]
	}
}

func (w *world) sumImages() Images {
	images := w.images
	images.LostOnNotice.sum(60 * w.second())
	images.LostWithout.sum(60 * w.second())
	return images
}

// imaging is what an attempt knows of the cost of its images.
type imaging struct {
	lifeS                    float64 // of its machine, as its binding says
	lastSaveBytes, lastSaveS float64
	resumedS                 float64 // the run time behind the image that it resumed
	refusedBytes             float64 // of an image that it loads only to refuse it
}

// second is a real one, in the scenario's time.
func (w *world) second() float64 { return w.CheckpointIntervalS / 300 }

func (w *world) realBytes(bytes float64) float64 {
	return bytes * realCheckpointBytes / float64(max(w.CheckpointBytes, 1))
}

// autoSaves reports whether a job has the option. A replay's does not: its program holds a socket to the replay, which no image can keep.
func (w *world) autoSaves(j *scenario.Job) bool { return j.AutoSave != nil && !w.AsReplayed }

func (p *pilot) class() string { return p.Site }

func (w *world) pauseS(j *job) float64 {
	return w.realBytes(float64(j.AutoSave.MemoryBytes)) / pauseBytesPerS * w.second()
}

// packS is the time to find and pack so many changed bytes of an image.
func (w *world) packS(j *job, bytes float64) float64 {
	if !j.imaged {
		return 0
	}
	changed := bytes / max(float64(j.AutoSave.PackedBytes), 1)
	return w.realBytes(float64(j.AutoSave.MemoryBytes)) * (1/scanBytesPerS + changed/packBytesPerS) * w.second()
}

// imageEveryS asks the pilot's own rule.
func (w *world) imageEveryS(a *attempt) float64 {
	real := func(s float64) time.Duration { return api.Duration(s / w.second()) }
	cost := pace.FirstImage(int64(w.realBytes(float64(a.job.AutoSave.MemoryBytes))))
	if a.stored > 0 {
		cost = pace.ImageCost{Pause: real(w.pauseS(a.job.job)), Bytes: int64(w.realBytes(a.lastSaveBytes)), Sending: real(a.lastSaveS)}
	}
	return pace.ImageTerms{Lease: time.Minute, Most: api.MostImageLeases * time.Minute, Life: real(a.lifeS)}.Interval(cost).Seconds() * w.second()
}

// resumeImage has a start again if its machine cannot take its job's image, and slows it by its pauses.
func (w *world) resumeImage(a *attempt) {
	u := a.job
	a.lifeS = w.sched.Life(a.id)
	if a.from > 0 && u.savedOn != a.pilot.class() {
		w.images.Refused++
		if a.refusedBytes = w.saveBytes(u.job, false); !a.racer && len(u.live) == 1 {
			w.redone += a.from * float64(u.Cores)
			if u.lastLoss != nil {
				*u.lastLoss += u.saved + u.savedLag
			}
			u.saved, u.savedLag = 0, 0
		}
		a.from, a.done, a.until = 0, 0, 0
	} else if a.from > 0 {
		w.images.Resumed++
		a.resumedS = u.saved + u.savedLag
	}
	a.pace /= 1 + w.pauseS(u.job)/w.imageEveryS(a)
	a.fullPace = a.pace
}

// noteLoss follows an interruption that has left so much of a job's compute saved.
func (w *world) noteLoss(a *attempt, cause api.Cause, kept float64) {
	if kept > a.from {
		a.job.savedOn = a.pilot.class()
	}
	a.job.lastLoss = new((a.done - kept) / a.pace)
	switch {
	case a.done == a.from || a.racer:
	case cause == api.Cause_CAUSE_RECLAIMED:
		w.images.LostOnNotice.all = append(w.images.LostOnNotice.all, a.job.lastLoss)
	case cause == api.Cause_CAUSE_LOST:
		w.images.LostWithout.all = append(w.images.LostWithout.all, a.job.lastLoss)
	}
}

// A notice is a pilot's, at some time of the scenario.
type notice struct {
	at    float64
	pilot *pilot
	sizes []float64 // of the last saves of its jobs, once it has come
}

func (w *world) listNotices(moves []scenario.Move) {
	for _, m := range moves {
		for _, name := range m.Nodes {
			if p := w.pilots[name]; p != nil && m.Action == scenario.Reclaim && p.site != nil {
				p.site.notices = append(p.site.notices, notice{at: m.TimeS, pilot: p})
			}
		}
	}
}

// lastSaves lists what a pilot would send if it had notice now.
func (w *world) lastSaves(p *pilot) (sizes []float64) {
	for _, a := range p.attempts {
		if a.job.Checkpoints && !a.job.Divisible() && a.state != over && !a.racer {
			sizes = append(sizes, w.nextSaveBytes(a))
		}
	}
	return sizes
}

// storedInTime reports whether the site's link carries a's last save within its notice. It shares the link with what is already
// leaving, and with the last saves of all the machines whose notices overlap its own, as if they came at once. Each crosses it once.
// The model leaves out that caches take the smallest first, which only helps.
func (w *world) storedInTime(a *attempt, bytes float64) bool {
	left, s := 0.9*w.NoticeS, a.pilot.site
	if j := a.job.job; j.imaged {
		left -= w.pauseS(j) + w.packS(j, bytes)
	}
	if s.out == nil {
		return left > 0
	}
	var ahead float64
	for i := range s.notices {
		n := &s.notices[i]
		if math.Abs(n.at-w.now) > w.NoticeS+w.step {
			continue
		}
		if n.sizes == nil || n.pilot.id != 0 && n.pilot != a.pilot {
			n.sizes = w.lastSaves(n.pilot)
		}
		for _, size := range n.sizes {
			ahead += min(size, bytes)
		}
	}
	return max(ahead, bytes)+bytes*float64(max(s.out.live-s.leaving, 0)) <= s.out.rate*left
}
