package ahead

import (
	"math"

	"example.org/tess/internal/control/schedule/spec"
)

const (
	// The catalogue numbers a dataset's files in a row, so a page's are mostly neighbours.
	pageFiles = 64
	// maxPages bounds the history at 8M files and 200 MB. Further files wait until some have been forgotten.
	maxPages = 1 << 17
	// forgotten is the count of reads below which a file is dropped.
	forgotten = 1.0 / 16
	// memory is in how many of fair share's half-lives, which are days by default, a read comes to count half.
	memory = 2
	// settling is for how many of those half-lives there must have been use before it is a guide.
	settling = 0.5
	// askedHeat is that of a file which a user has just asked for.
	askedHeat = 4
	// hintedShare is the part of all caches beyond which a new or requested dataset counts no more for being larger.
	hintedShare = 0.1
)

// history has the files that have lately been read, added or asked for.
type history struct {
	pages  map[uint64]*page
	oldest *float64 // the time of the first use
	asked  float64  // the time of the last request
}

type page struct {
	at    float64 // the time to which its records have faded
	files [pageFiles]record
}

type record struct {
	size         int64
	reads        float32 // by tasks
	added, asked float32 // 1 at first, unless the dataset is very large
	task         uint32  // the last to read it
}

// Used takes some inputs of a task that ended age seconds ago.
func (p *Planner) Used(task uint64, inputs []spec.Input, age float64) {
	if h, at := &p.history, p.grid.Now-age; len(inputs) > 0 && (h.oldest == nil || at < *h.oldest) {
		h.oldest = new(at)
	}
	left := p.left(age)
	p.note(inputs, func(r *record) {
		if r.task != uint32(task) || r.reads == 0 {
			r.task, r.reads = uint32(task), r.reads+left
		}
	})
}

// Added takes some files of a dataset of so many bytes, which entered the catalogue age seconds ago.
func (p *Planner) Added(files []spec.Input, bytes int64, age float64) {
	reads := p.hint(bytes, age)
	p.note(files, func(r *record) { r.added = max(r.added, reads) })
}

// Asked takes some files of a dataset of so many bytes, which a user asked to have warm age seconds ago.
func (p *Planner) Asked(files []spec.Input, bytes int64, age float64) {
	reads := p.hint(bytes, age)
	p.note(files, func(r *record) { r.asked = max(r.asked, reads) })
	p.survey.again, p.survey.due, p.history.asked = true, 0, p.grid.Now
}

// Ready reports whether datasets can be told of. They are weighed against the caches, so some must have reported.
func (p *Planner) Ready() bool { return p.space() > 0 }

// after returns when to try again what could not be done now: after so many of fair share's half-lives, but sooner while a request
// is recent, so that a passing fault does not keep a user waiting for hours.
func (p *Planner) after(halfLives float64) float64 {
	g := p.grid
	return g.Now + min(halfLives*g.Config.HalfLife, max(g.Config.Lease, (g.Now-p.history.asked)/4))
}

func (p *Planner) hint(bytes int64, age float64) float32 {
	return p.left(age) * float32(min(1, hintedShare*p.space()/float64(bytes+1)))
}

// space is that of all caches.
func (p *Planner) space() (bytes float64) {
	for _, r := range p.grid.Regions {
		bytes += float64(r.Space)
	}
	return bytes
}

// left is the part that still counts of what happened age seconds ago.
func (p *Planner) left(age float64) float32 {
	return float32(math.Exp2(-max(age, 0) / (memory * p.grid.Config.HalfLife)))
}

func (p *Planner) note(files []spec.Input, change func(*record)) {
	pages := p.history.pages
	for _, in := range files {
		pg := pages[in.File/pageFiles]
		if in.Size == 0 || pg == nil && len(pages) >= maxPages {
			continue
		}
		if pg == nil {
			pg = &page{at: p.grid.Now}
			pages[in.File/pageFiles] = pg
		}
		p.fade(pg)
		r := &pg.files[in.File%pageFiles]
		r.size = in.Size
		change(r)
	}
}

// fade brings a page up to date.
func (p *Planner) fade(pg *page) {
	if pg.at == p.grid.Now {
		return
	}
	left := p.left(p.grid.Now - pg.at)
	pg.at = p.grid.Now
	for i, r := range pg.files {
		if r = (record{r.size, left * r.reads, left * r.added, left * r.asked, r.task}); r.reads+r.added+r.asked < forgotten {
			r = record{}
		}
		pg.files[i] = r
	}
}

// settled reports whether the grid has been in use for long enough to forecast from.
func (p *Planner) settled() bool {
	return p.history.oldest != nil && p.grid.Now-*p.history.oldest > settling*p.grid.Config.HalfLife
}

// A tally sums up the records, by their bytes.
type tally struct {
	read, reads  float64 // of the files that have had any
	added, taken float64 // of those that were added a day ago or more, and of those of them that have been read
}

func (t *tally) count(r *record) {
	size, old := float64(r.size), r.added > 0 && r.added < 1/math.Sqrt2
	if old {
		t.added += size
	}
	if r.reads > 0 {
		t.read, t.reads = t.read+size, t.reads+float64(r.reads)*size
	}
	if old && r.reads > 0 {
		t.taken += size
	}
}

// forecast returns how much work is expected for each byte of a file, over that of the average one, and the chance that
// it is read at all. With no tally, only users' requests count. A file that one task has read may well have been scanned once.
func (r *record) forecast(t tally) (heat, chance float64) {
	if reads := float64(r.reads); t.read > 0 && reads > 0 {
		heat, chance = reads*t.read/t.reads, reads*reads/(reads*reads+2)
	} else if t.read > 0 {
		heat = float64(r.added) * t.taken / t.added
		chance = heat
	}
	return heat + askedHeat*float64(r.asked), max(chance, float64(r.asked))
}
