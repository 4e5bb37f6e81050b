package generate

import (
	"fmt"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// A task is the pattern that one user's jobs share.
type task struct {
	scenario.Job // the fields common to its jobs; ComputeS is their mean

	data   *dataset
	friend *dataset // if set, each job also reads one file of it
	jobs   int
	width  int // files a job
	stride int // files from one job's first to the next one's; below width they overlap
}

// A demand is a stream of tasks.
type demand struct {
	work   float64                   // slot-seconds in all
	choose func(at float64) *dataset // nil draws by popularity
	shapes bool                      // draw from hundreds of shapes, not a dozen
	adjust func(*task)               // may be nil
}

func (b *builder) addUsers(n int) {
	if b.size.Full {
		n = allUsers
	}
	for i := range max(8, int(float64(n)*min(1, b.size.Scale))) {
		b.users = append(b.users, math.Pow(float64(i+1), -1.3))
	}
}

func userName(i int) scenario.Label { return scenario.Label(fmt.Sprintf("u%d", i)) }

func (b *builder) popular(at float64) *dataset {
	weights := make([]float64, len(b.datasets))
	for i, d := range b.datasets {
		weights[i] = d.popularity * math.Exp(d.drift*at/b.nightS)
	}
	return b.datasets[b.weighted(weights)]
}

// drawTask draws a task whose jobs read at the night's rate, on average.
func (b *builder) drawTask(at float64, d *dataset, shapes bool) task {
	t := task{data: d, Job: scenario.Job{
		SubmitS: ms(at), User: userName(b.weighted(b.users)), Fraction: 1,
		ComputeS: b.jobS * min(2.4, max(0.3, 1.25*b.spread(0.45))), Checkpoints: b.chance(0.85),
		Cores: []int{1, 2, 4}[b.weighted([]float64{92, 6, 2})],
	}}
	perCore := pick(b, 1000, 2000, 2000, 2500, 3000)
	if shapes {
		perCore = 500 + 20*b.rng.IntN(126)
	}
	if t.Cores == 1 && b.chance(0.04) {
		perCore = 5000 // leaves a neighbouring slot short of memory
	}
	t.MemoryMB = int64(perCore * t.Cores)
	if !t.Checkpoints {
		t.ComputeS = min(t.ComputeS, 1.4*b.jobS)
	}
	t.EstimateS = ms(t.ComputeS * b.spread(0.3))
	// The constant makes up for sparse, wide and narrow-dataset tasks, which read less.
	bytes := 1.4 * readOverLinks * linkPerSlot * t.ComputeS * math.Sqrt(float64(t.Cores)) * b.spread(0.35)
	t.width = min(len(d.files), 16, max(1, int(math.Round(bytes/(baseFileBytes*b.size.Length)))))
	t.stride = t.width
	switch {
	case b.chance(0.18):
		t.Fraction = pick(b, 0.05, 0.1, 0.1, 0.25)
		t.Start = ms(b.between(0, 0.99-t.Fraction))
	case b.chance(0.3):
		t.stride = max(1, t.width/2)
	}
	if b.chance(0.08) {
		t.friend = b.datasets[0]
	}
	t.jobs = (len(d.files) + t.stride - 1) / t.stride
	return t
}

// addTask lists a task's jobs and returns their work. Jobs past the dataset's
// end go over it again, as systematic variations do.
func (b *builder) addTask(t task) (work float64) {
	t.Task = scenario.Label(fmt.Sprintf("t%d", b.tasks))
	b.tasks++
	files := t.data.files
	starts := (len(files) + t.stride - 1) / t.stride
	first := b.rng.IntN(starts)
	if t.jobs >= starts {
		first = 0
	}
	for i := range t.jobs {
		j := t.Job
		j.Name = scenario.Label(fmt.Sprintf("%s-j%d", t.Task, i))
		from := min((first+i)%starts*t.stride, len(files)-t.width)
		for _, f := range files[from : from+t.width] {
			j.Inputs = append(j.Inputs, f.Name)
		}
		if t.friend != nil && t.friend != t.data {
			j.Inputs = append(j.Inputs, t.friend.files[from%4].Name)
		}
		// No job is so long and late that it alone decides the night.
		j.ComputeS = ms(min(t.ComputeS*b.spread(0.2), 3*b.jobS, 0.9*b.nightS-t.SubmitS))
		if j.Commits() {
			work += j.Work()
		}
		b.Jobs = append(b.Jobs, j)
	}
	return work
}

// addDemand submits half of the work beforehand and the rest in bursts over the
// first half of the night, so the queue never runs short until its end.
func (b *builder) addDemand(d demand) {
	bursts := []float64{b.between(0.08, 0.2), b.between(0.2, 0.3), b.between(0.3, 0.42), b.between(0.42, 0.52)}
	var unread []*dataset
	if d.choose == nil {
		d.choose, unread = b.popular, shuffled(b, b.datasets)
	}
	for work := 0.0; work < d.work; {
		at := 0.0
		if share := work / d.work; share > 0.5 {
			at = (bursts[int((share-0.5)*8)] + b.between(0, 0.02)) * b.nightS
		}
		var t task
		if len(unread) > 0 && b.chance(0.5) { // the long tail: every dataset is read at least once
			t, unread = b.drawTask(at, unread[0], d.shapes), unread[1:]
			t.Start, t.Fraction = 0, 1
		} else {
			t = b.drawTask(at, d.choose(at), d.shapes)
			t.jobs *= pick(b, 1, 1, 1, 2, 4, 10)
		}
		t.jobs = max(1, min(t.jobs, int(d.work/40/t.Work())))
		if d.adjust != nil {
			d.adjust(&t)
		}
		work += b.addTask(t)
	}
}

// addSmallAndBroken adds the small tasks of occasional users, all night long and
// on any dataset, and a few programs that always fail.
func (b *builder) addSmallAndBroken() {
	for range max(4, int(120*b.size.Scale)) {
		at := b.between(0.02, 0.75) * b.nightS
		t := b.drawTask(at, pick(b, b.popular(at), pick(b, b.datasets...)), false)
		t.User = userName(len(b.users)/4 + b.rng.IntN(len(b.users)*3/4))
		t.Tag, t.jobs, t.Cores, t.MemoryMB, t.friend = scenario.TagSmall, pick(b, 1, 1, 2, 3), 1, 2000, nil
		t.width = min(t.width, pick(b, 1, 1, 2))
		t.stride, t.ComputeS = t.width, b.between(0.1, 0.5)*b.jobS
		t.EstimateS = ms(t.ComputeS * b.spread(0.3))
		b.addTask(t)
	}
	for range max(1, int(8*b.size.Scale)) {
		at := b.between(0, 0.5) * b.nightS
		t := b.drawTask(at, b.popular(at), false)
		t.Tag, t.jobs, t.ComputeS = scenario.TagFails, min(t.jobs, 6), b.between(0.02, 0.1)*b.jobS
		b.addTask(t)
	}
}

// addParked queues jobs that fit only a pilot that never joins.
func (b *builder) addParked(jobs int) {
	b.addPilot(b.Sites[0].Name, 64, false)
	b.Pilots[len(b.Pilots)-1].MemoryMB = 1 << 20
	most := slices.MaxFunc(b.Pilots[:len(b.Pilots)-1], func(x, y scenario.Pilot) int { return int(x.MemoryMB - y.MemoryMB) }).MemoryMB
	for user := 0; jobs > 0; user++ {
		t := b.drawTask(0, b.popular(0), false)
		t.Tag, t.width, t.stride, t.friend = scenario.TagParked, min(t.width, 3), min(t.stride, 3), nil
		t.Cores, t.MemoryMB = pick(b, 1, 2, 4, 8), most+1000*int64(1+b.rng.IntN(40))
		t.jobs = min(jobs, 1000+b.rng.IntN(4000)) // the heavy users
		if user < len(b.users) {                  // but first, a little from everyone
			t.User, t.jobs = userName(user), min(jobs, 1+b.rng.IntN(20))
		}
		b.addTask(t)
		jobs -= t.jobs
	}
}
