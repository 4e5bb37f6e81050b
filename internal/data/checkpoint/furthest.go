package checkpoint

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
)

// Attempts that did not know of each other, as on the two sides of a cut, leave saves whose numbers do not say which is further on.
// What a leader or a relay remembers of them may be out of date too. So the saves themselves are asked.

// An Extent is how far a save has got.
type Extent struct {
	Next   int           // the first step that is not finished
	Within time.Duration // the program's time in that step
	CPU    time.Duration // and its processor time, if that is known
}

// ExtentOf reads a save's note. One that cannot be read has got nowhere.
func ExtentOf(m *parcel.Manifest) Extent {
	var note struct {
		First, Steps int
		Ran          time.Duration `json:"ran_ns"`
		CPU          time.Duration `json:"cpu_ns"`
		Runs         []struct {
			End int
			Ran time.Duration `json:"ran_ns"`
		}
	}
	if json.Unmarshal(m.Note, &note) != nil {
		return Extent{}
	}
	if len(note.Runs) == 0 {
		return Extent{note.First + note.Steps, note.Ran, note.CPU}
	}
	last := note.Runs[len(note.Runs)-1]
	return Extent{last.End, note.Ran - last.Ran, note.CPU}
}

// compare goes by processor time within a step, since a machine may be starved. A program that uses next to none does its work elsewhere.
func (e Extent) compare(o Extent) int {
	const idle = 4 // it then has under a quarter of a core
	if min(e.CPU, o.CPU) > 0 && (idle*e.CPU > e.Within || idle*o.CPU > o.Within) {
		return cmp.Or(cmp.Compare(e.Next, o.Next), cmp.Compare(e.CPU, o.CPU), cmp.Compare(e.Within, o.Within))
	}
	return cmp.Or(cmp.Compare(e.Next, o.Next), cmp.Compare(e.Within, o.Within))
}

// beats compares two lines' saves. A racer's machine was chosen for another speed than its rival's, so their times say nothing.
func (l *line) beats(o *line) bool {
	own, other := l.extent.less(l.resume[0].GetDoubtS()), o.extent.less(o.resume[0].GetDoubtS())
	if l.forked() != o.forked() {
		return own.Next > other.Next || own.Next == other.Next && own.Within > 0 && other.Within == 0
	}
	return own.compare(other) > 0
}

// less takes so many seconds off the work within the step, but not all of it.
func (e Extent) less(seconds float64) Extent {
	if seconds <= 0 || e.Within <= 0 {
		return e
	}
	left := max(e.Within-api.Duration(seconds), 1)
	return Extent{e.Next, left, time.Duration(float64(e.CPU) * float64(left) / float64(e.Within))}
}

func (l *line) forked() bool { return l.resume[0].GetForkCapability() != "" }

// A line is attempts whose saves are filed together, newest first. Its save is the newest that they have left.
type line struct {
	id     *api.AttemptID // under which they are filed
	resume []*api.Resume
	branch bool // it is the older part of another line, whose later attempts may have made less progress
	found  bool
	extent Extent
}

func linesOf(id *api.AttemptID, resume []*api.Resume) (lines []*line) {
	for _, r := range resume {
		filed := jobOf(id)
		if filed.handout = r.GetHandout(); r.GetForkCapability() != "" {
			filed = jobOf(id.Forked())
		}
		i := slices.IndexFunc(lines, func(l *line) bool { return jobOf(l.id) == filed })
		if i < 0 {
			i, lines = len(lines), append(lines, &line{id: filed.id()})
		}
		lines[i].resume = append(lines[i].resume, r)
	}
	for _, l := range lines {
		lines = append(lines, l.branches()...)
	}
	return lines
}

func (l *line) branches() (lines []*line) {
	var told float64
	var caches []*api.Node // which only the newest attempt in each region names
	for i, r := range l.resume {
		if caches = slices.Concat(r.GetCaches(), caches); i > 0 && (r.GetSavedS() > told || r.GetRanOn()) {
			first := proto.CloneOf(r)
			first.Caches, first.Oldest = caches, l.resume[0].GetOldest()
			lines = append(lines, &line{id: l.id, resume: append([]*api.Resume{first}, l.resume[i+1:]...), branch: true})
		}
		told = max(told, r.GetSavedS())
	}
	return lines
}

// Load unpacks the furthest whole checkpoint of the attempts in resume, which has the likeliest first, into dir,
// which it empties first. With ErrNone it leaves dir empty. With ErrOutOfReach the job must not start here.
func (c *Client) Load(ctx context.Context, capability string, id *api.AttemptID, resume []*api.Resume, dir string) (*Loaded, error) {
	c.loading.Store(id.Key(), true)
	defer c.loading.Delete(id.Key())
	lines := linesOf(id, resume)
	load := func(l *line) (*Loaded, error) {
		loaded, err := c.newLoader(capability, l).load(ctx, dir)
		if l.found = err == nil; l.found {
			l.extent = ExtentOf(loaded.Manifest)
			if jobOf(l.id) != jobOf(id) { // it is stored again beside id's own saves, and must come before them
				loaded.Attempt = id.GetAttempt() - 1
			}
		}
		return loaded, err
	}
	for i, l := range lines {
		if l.branch {
			break
		}
		loaded, err := load(l)
		if errors.Is(err, ErrNone) {
			continue
		} else if err != nil {
			return nil, err
		}
		c.measure(ctx, capability, lines[i+1:], l, loaded)
		for inDir := l; ; {
			best := furthest(lines[i:])
			if best == nil || best == inDir || ctx.Err() != nil || errors.Is(err, parcel.ErrLocal) {
				return loaded, err
			}
			inDir = best
			loaded, err = load(best)
		}
	}
	return nil, cmp.Or(errors.Join(ctx.Err(), empty(dir)), ErrNone)
}

// Loads reports whether a Load is under way for an attempt.
func (c *Client) Loads(id *api.AttemptID) bool {
	_, loads := c.loading.Load(id.Key())
	return loads
}

// furthest returns the first of equals, or nil if no line has a save.
func furthest(lines []*line) (best *line) {
	for _, l := range lines {
		if l.found && (best == nil || l.beats(best)) {
			best = l
		}
	}
	return best
}

// measure finds how far the other lines' saves have got. Since the job has one to go on from already, servers that are away
// are waited for only if they are known to hide more, and then for WaitLeases at most.
func (c *Client) measure(ctx context.Context, capability string, others []*line, of *line, have *Loaded) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, l := range others {
		if l.id == of.id && have.Attempt <= l.resume[0].GetAttempt() { // that is this branch's save
			continue
		}
		asking.Go(func() {
			wait := min(api.Duration(l.told()-of.told()), WaitLeases*c.directory().Lease())
			l.extent, l.found = c.newLoader(capability, l).measure(ctx, wait)
		})
	}
}

// told is the most run time that the line's attempts are known to have saved, in seconds.
func (l *line) told() (s float64) {
	for _, r := range l.resume {
		s = max(s, r.GetSavedS())
	}
	return s
}

func (l *loader) measure(ctx context.Context, wait time.Duration) (_ Extent, found bool) {
	for round := 1; ; round++ {
		patience := max(l.patience(), min(time.Since(l.began), wait)/2) // as in search
		s := l.survey(ctx, patience)
		for _, o := range s.offers {
			if m, err := l.manifest(ctx, o, patience); err == nil {
				return ExtentOf(m), true
			}
		}
		if !s.blind && len(s.offers) == 0 || round > 1 && time.Since(l.began) >= wait || dial.Pause(ctx, round+3, l.patience()/2) != nil {
			return Extent{}, false
		}
	}
}

func (l *loader) manifest(ctx context.Context, o offer, patience time.Duration) (*parcel.Manifest, error) {
	body, err := o.via.Call(ctx, liveness.Request{Method: http.MethodGet, Address: o.address, Path: o.path(l.id), Token: l.capability}, patience)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	m, err := parcel.ReadManifest(body, o.Hash)
	if err != nil {
		return nil, err
	}
	return m, l.checkSeal(o.Version, m)
}
