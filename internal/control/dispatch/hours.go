package dispatch

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/hours"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// hoursLeases is how often the clerk's notes are logged while the grid has work, and so the most of them that a failover loses.
const hoursLeases = 0.25

// timekeeping tells a clerk what the dispatcher sees, and logs its notes.
type timekeeping struct {
	*hours.Clerk
	counted  map[string]*api.CacheStats // by cache, at the last look
	nextLog  float64
	underway bool
}

// UnloggedHours is as hours.Clerk.Unlogged.
func (s *Service) UnloggedHours(ctx context.Context, tasks ...uint64) []*hours.Entry {
	entries, _ := ask(ctx, s, func(r *reconciler) []*hours.Entry { return r.hours.Unlogged(tasks...) }) // between leaders there are none
	return entries
}

// clock notes a change that the loop has dealt with.
func (r *reconciler) clock(c queue.Change) {
	if c.Kind == queue.TaskEnded {
		r.hours.Close(c.Task.ID, r.now)
	} else {
		r.hours.Update(c.Task.ID, c.Task.Submitted.UnixMilli(), r.now)
	}
}

func (r *reconciler) clockIn(a *attempt) {
	r.hours.Begin(&a.stint, hours.Attempt{
		Task: a.id.Task, SubmittedMs: a.task.Submitted.UnixMilli(), Site: a.pilot.site.name, Region: a.pilot.region, Cores: a.cores, Inherited: a.bound < 0,
	}, r.now)
}

func (r *reconciler) clockOut(a *attempt, at *api.Attempt) {
	steps := max(min(a.end, a.steps), at.GetUsage().GetNextStep(), a.id.Piece) - a.id.Piece
	r.hours.End(&a.stint, a.usage, at, steps, r.now)
}

// hold tells the scheduler what c has of a file. If that is news, and not part of a snapshot, it counts what is new to the whole grid.
func (cs *caches) hold(c *cache, file uint64, held schedule.Held, news bool) {
	if held.Snapshot = !news; !news {
		cs.sched.SetHeld(c.name, file, held)
		return
	}
	before := cs.sched.MostHeld(file)
	cs.sched.SetHeld(c.name, file, held)
	cs.cold += max(cs.sched.MostHeld(file)-before, 0)
}

func (r *reconciler) sweepHours() {
	scene := hours.Scene{Now: r.now, NowMs: r.Log.Now().UnixMilli(), Lease: r.lease(), ColdBytes: float64(r.caches.cold), Origins: map[string]float64{}, Egress: map[string]float64{}}
	for _, o := range r.dir.GetLayout().GetOrigins() {
		scene.Egress[o.GetName()] = o.GetEgressBytesPerS()
	}
	for name, s := range r.sites.byName {
		if t := s.tally; t.cores > 0 {
			scene.Sites = append(scene.Sites, hours.Site{
				Name: name, Region: s.region, Cores: float64(t.cores), Busy: float64(t.computing + t.stalled), Withheld: float64(t.withheld),
				Pilots: float64(t.pilots), Reclaimable: float64(t.reclaimable), MemoryBytes: float64(t.memory), GPUs: float64(t.gpus),
			})
		}
	}
	moved, counted := map[string]hours.Region{}, make(map[string]*api.CacheStats, len(r.caches.byName))
	for name, c := range r.caches.byName {
		was, is, sum := r.hours.counted[name], c.stats, moved[c.region]
		if is.GetServedBytes() < was.GetServedBytes() && is != nil { // it has restarted, and counts from zero
			was = &api.CacheStats{}
		}
		if counted[name] = cmp.Or(is, was); was != nil && is != nil {
			sum.Fetched += float64(max(fetched(is)-fetched(was), 0))
			sum.Served += float64(max(is.GetServedBytes()-was.GetServedBytes(), 0))
			if now, then := is.GetWaits(), was.GetWaits(); now.GetOfOrigins() >= then.GetOfOrigins() && now.GetOfOthers() >= then.GetOfOthers() { // or it has restarted
				sum.Waits = cmp.Or(sum.Waits, new(api.FetchWaits))
				sum.Waits.Add(now, 1)
				sum.Waits.Add(then, -1)
			}
			moved[c.region] = sum
			for origin, n := range is.GetByOrigin() {
				scene.Origins[origin] += float64(max(n-was.GetByOrigin()[origin], 0))
			}
		}
	}
	for _, region := range r.dir.GetLayout().GetRegions() {
		sum, contact := moved[region.GetName()], r.contact[region.GetName()]
		sum.Name, sum.CutOff = region.GetName(), contact != nil && contact.silent(r)
		sum.Capped = region.GetLinkBytesPerS() > 0
		scene.Regions = append(scene.Regions, sum)
	}
	r.hours.counted, r.caches.cold = counted, 0
	r.hours.Look(scene)
	r.logHours()
}

func (r *reconciler) logHours() {
	if r.hours.underway || r.now < r.hours.nextLog {
		return
	}
	r.hours.nextLog = r.now + hoursLeases*r.lease()
	if !r.LogsHours || r.Unkept != nil && r.Unkept() {
		r.hours.Shed()
		return
	}
	entry, more := r.hours.Seal()
	if entry == nil {
		return
	}
	r.hours.underway = true
	go func() {
		cmd, err := proto.Marshal(entry)
		if err == nil {
			_, err = r.Log.Propose(r.ctx, hours.Tag, cmd)
		}
		r.post(func() {
			if r.hours.underway = false; err != nil { // it is sent again
				r.hours.Shed()
				return
			}
			if r.hours.Logged(); more {
				r.hours.nextLog = r.now
			}
		})
	}()
}
