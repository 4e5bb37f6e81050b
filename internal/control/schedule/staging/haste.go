package staging

import (
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// The plan has no time in it, and every copy that it counts on gains about the same for each byte: the toll. These rules put
// those copies in order, longest job first, and keep two links from making the same one. journal/heavy-tail.md has what each gains.

// A haste is how one reader of a file counts in all regions alike.
type haste struct {
	job     *state.Job
	hurry   float64
	slack   float64
	nearest float64 // its least distance, if it has no home
	scale   float64
	peril   float64 // how many times more it counts for that
}

// While links are the limit, a job that is ready nowhere counts so many times less in any region but the nearest,
// and for a file that some other region could already run its steps on.
const (
	notNearest = 10
	notNeeded  = 100
)

func (p *Stager) hasteOf(j *state.Job, f *state.File) haste {
	h := haste{job: j, scale: 1}
	if pressure := p.Pressure(j); !j.Outranked() {
		h.hurry, h.peril = p.Weights.Hurry*pressure*pressure, p.peril(j)
	}
	if j.Home == nil {
		h.slack = p.slack(j)
		h.nearest = distance(j, j.Nearest, h.slack)
		if scatters(j) && p.placed(f, j) {
			h.scale /= 1 + notNeeded*p.Plan.LinkBound
		}
	}
	return h
}

// peril is how many times more j's bytes count, since it may end the night. Only links that are the limit keep such jobs waiting,
// and elsewhere the plan's order is worth more. A scout counts for the jobs that it will warn of.
func (p *Stager) peril(j *state.Job) float64 {
	const scouted = 10
	chance := float64(j.Peril)
	if j.Home == nil && j.Task.Begun < 4 && j.Scout() {
		chance = min(scouted*chance, 1)
	}
	return p.Weights.Peril * chance * p.Plan.LinkBound * p.Plan.LinkBound
}

// firstCopy turns the plan's gain into that of completing a job in r, if it is ready nowhere.
func (p *Stager) firstCopy(h haste, r *state.Region, gain, hunger float64) float64 {
	j := h.job
	if !j.Divisible() { // the plan may mean it for a link that will come to it last, and no factor raises a gain of nothing
		gain += h.hurry / 2
	}
	d, near := distance(j, r, h.slack), 1.0
	switch late := d > float64(j.Spots[r.Index].Lack); {
	case d <= h.nearest:
		gain *= 1 + h.hurry
	case late && d > 4*h.nearest && r.Top() < j.Nearest.Rate()/2 && len(j.Nearest.Stalled) == 0 && j.Nearest.Cores > 0 && p.Now-j.Nearest.Unblocked < p.Length:
		return 0 // or it would order them for want of anything better, and the faster link would leave them to it
	default:
		gain, near = gain/(1+notNearest*p.Plan.LinkBound), math.Pow(h.nearest/d, p.Weights.Near)
	}
	return (gain*h.scale*(1+h.peril) + hunger + p.impatience(j)) * near
}

// secondCopy does the same for a job that has a home.
func (p *Stager) secondCopy(h haste, r *state.Region, gain float64) float64 {
	toll := p.Plan.Toll(h.job.Group, r.Index)
	if r == h.job.Nearest && p.keptWaiting(h.job) {
		gain = max(gain, toll)
	}
	planned := min(gain/toll, 1)
	return gain * (1 + planned*planned*h.hurry) * (1 + planned*planned*h.peril)
}

// keptWaiting reports whether j can no longer end with the night, and its home has long had no slot for it.
// The plan would move cheaper work away instead, but that frees no slot in a region that is full of long jobs.
func (p *Stager) keptWaiting(j *state.Job) bool {
	return p.InPeril(j) && p.Pressure(j) > p.Weights.Preempt && p.Now-j.Entered > p.Length/2
}

// unraced is 1, unless another region has got further with a second copy for j, and gains about as much by it. Only one of them could run it.
func unraced(j *state.Job, r *state.Region, gains []float32) float64 {
	other := j.Nearest.Index
	if gains[other] <= gains[r.Index]/2 {
		return 1
	}
	near := min(float64(j.Spots[other].Lack)/float64(j.Spots[r.Index].Lack), 1)
	return near * near * near
}

// placed reports whether a region that could run j holds or has ordered what it reads of f.
func (p *Stager) placed(f *state.File, j *state.Job) bool {
	return slices.ContainsFunc(f.Held, func(h state.Holding) bool { return h.Covers(j.Columns) && p.couldRun(j, h.Cache.Region) }) ||
		slices.ContainsFunc(f.Stakes, func(st state.Stake) bool {
			return st.Transfer != nil && !st.Transfer.Stuck && st.Transfer.Goal.Covers(j.Columns) && p.couldRun(j, st.Region)
		})
}

// distance is the bytes that r lacks of j. They count for more if its link would bring them too late for j to end with the rest.
func distance(j *state.Job, r *state.Region, slack float64) float64 {
	lack, inTime := float64(j.Spots[r.Index].Lack), slack*r.Top()
	if lack > inTime {
		return lack * lack / inTime
	}
	return lack
}

// slack is how long a link may take over j's inputs. It has others' to bring too, so that is a third of what j can spare.
func (p *Stager) slack(j *state.Job) float64 {
	return max(p.Remaining()-float64(j.Urgency), p.Length/4) / 3
}

// nearness is 1 in the region that lacks least of a job with no home, and falls fast in the others.
func (p *Stager) nearness(j *state.Job, r *state.Region) float64 {
	slack := p.slack(j)
	return math.Pow(min(distance(j, j.Nearest, slack)/distance(j, r, slack), 1), p.Weights.Near)
}
