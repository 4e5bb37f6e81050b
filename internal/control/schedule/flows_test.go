package schedule

import (
	"slices"
	"strings"
	"testing"
)

// uplinks plays jobs that compute for 2 s and then upload. Each pilot sends one output at a time, and a region's pilots share its way out.
type uplinks struct {
	*rig
	regions  map[uint64]string  // by pilot
	rates    map[string]float64 // by region, or for "REGION site", of some of its pilots
	downFrom float64            // if set, no upload moves after this
	outputs  map[uint64]int64   // by task

	ended       map[uint64]float64 // when each task's last job committed
	mostWaiting int                // outputs, after the first half minute
}

func newUplinks(t *testing.T, cfg Config, rates map[string]float64, regions ...string) *uplinks {
	u := &uplinks{rig: newRig(t, cfg), regions: map[uint64]string{}, rates: rates, outputs: map[uint64]int64{}, ended: map[uint64]float64{}}
	for _, region := range slices.Repeat(regions, 4) {
		u.regions[u.join(Machine{Resources: Resources{Cores: 4}, Region: strings.TrimSuffix(region, " site")})] = region
	}
	return u
}

func (u *uplinks) write(t Task, jobs int, bytes int64) uint64 {
	id := u.submit(t, many(jobs, Job{})...)
	u.outputs[id] = bytes
	return id
}

func (u *uplinks) play(until float64) {
	const step = 0.1
	type attempt struct {
		Binding
		left, unsent float64
	}
	var live []*attempt
	for now := 0.0; now < until && len(u.waiting)+len(live) > 0; now += step {
		u.Advance(1 + now)
		for _, b := range u.match() {
			live = append(live, &attempt{b, 2, float64(u.outputs[b.ID.Task])})
		}
		heads, senders, waiting := map[uint64]*attempt{}, map[string]float64{}, 0
		for _, a := range live {
			if a.left -= step; a.left > 1e-6 {
				continue
			}
			u.Storing(a.ID, u.outputs[a.ID.Task])
			if waiting++; heads[a.Pilot] == nil {
				heads[a.Pilot] = a
				senders[u.regions[a.Pilot]]++
			}
		}
		if u.downFrom > 0 && now > u.downFrom {
			clear(heads)
		}
		for pilot, a := range heads {
			a.unsent -= step * u.rates[u.regions[pilot]] / senders[u.regions[pilot]]
		}
		if now > 30 {
			u.mostWaiting = max(u.mostWaiting, waiting)
		}
		live = slices.DeleteFunc(live, func(a *attempt) bool {
			if a.left > 1e-6 || a.unsent > 1000 {
				return false
			}
			u.End(a.ID, &Usage{Computed: 2, Output: u.outputs[a.ID.Task]})
			u.ended[a.ID.Task] = now
			return true
		})
	}
	u.audit()
}

func TestARegionWithASlowWayOutTakesOnlyWhatItCanSend(t *testing.T) {
	for name, caps := range map[string]map[string]float64{"measured": nil, "capped": {"slow": 5e5}, "capped far too high": {"slow": 1e9}} {
		t.Run(name, func(t *testing.T) {
			for _, jobs := range []int{320, 500, 1000} {
				u := newUplinks(t, Config{Links: caps}, map[string]float64{"fast": 1e9, "slow": 5e5}, "fast", "slow")
				task := u.write(Task{User: "u"}, jobs, 4e5)
				u.play(1000)
				if best := float64(jobs) / (8 + 1.25); u.ended[task] > best+10 || u.mostWaiting > 32 {
					t.Errorf("%d jobs took %.0f s, and could take %.0f; up to %d outputs waited", jobs, u.ended[task], best, u.mostWaiting)
				}
				t.Log(u.ended[task], u.mostWaiting)
			}
		})
	}
}

func TestSlowPilotsHoardNothingAndDoNotHoldUpTheirRegion(t *testing.T) {
	u := newUplinks(t, Config{}, map[string]float64{"a": 1e9, "a site": 5e5}, "a", "a site")
	task := u.write(Task{User: "u"}, 500, 4e5)
	if u.play(1000); u.ended[task] > 500/(8+1.25)+10 {
		t.Errorf("it took %.0f s", u.ended[task])
	}
}

func TestUploadsKeepToTheCapOfAFastLinkAndOtherJobsUseTheSlots(t *testing.T) {
	u := newUplinks(t, Config{Links: map[string]float64{"a": 1e6}}, map[string]float64{"a": 1e9}, "a")
	skim, plots := u.write(Task{User: "u"}, 250, 4e5), u.write(Task{User: "v"}, 400, 100)
	u.play(1000)
	if u.ended[skim] < 90 || u.ended[skim] > 110 || u.ended[plots] > 85 {
		t.Errorf("100 s of the link took %.0f s, and the other task %.0f s", u.ended[skim], u.ended[plots])
	}
}

// The clock stands still, so no sweep reviews the jobs that were posted before the first output was seen.
func TestWritersAreHeldByWhatIsKnownWhenTheyAreBound(t *testing.T) {
	const rate, output = 1000, 1_000_000
	g := newRig(t, Config{Links: map[string]float64{"a": rate}})
	g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.submit(Task{User: "u"}, many(100, Job{})...)
	started := 0
	for bound := g.match(); len(bound) > 0; bound = g.match() {
		started++
		g.Storing(bound[0].ID, output)
	}
	if started == 0 || started > 2 {
		t.Errorf("%d jobs started, and the outputs of two keep the link busy for over half an hour", started)
	}
}

func TestJobsGoOnStartingWhileNoUploadGetsThrough(t *testing.T) {
	u := newUplinks(t, Config{}, map[string]float64{"a": 1e9, "b": 1e9}, "a", "b")
	u.downFrom = 5
	u.write(Task{User: "u"}, 320, 4e5)
	if u.play(25); len(u.waiting) > 0 {
		t.Errorf("%d jobs wait beside idle slots", len(u.waiting))
	}
}

func TestOnlyDeliveriesAndFurtherCopiesCountInARegionThatKeepsItsOutputs(t *testing.T) {
	for leaves, want := range map[string][2]int{"nothing": {480, 520}, "delivery": {60, 170}, "copy": {60, 170}} {
		u := newUplinks(t, Config{Links: map[string]float64{"thin": 5e5}}, map[string]float64{"fast": 1e9, "thin": 1e9}, "fast", "thin")
		u.SetKeeps("thin", true, leaves == "copy")
		u.write(Task{User: "u", Delivered: leaves == "delivery"}, 1000, 4e5)
		u.play(1000)
		thin := len(slices.DeleteFunc(u.running, func(b Binding) bool { return u.regions[b.Pilot] != "thin" }))
		if thin < want[0] || thin > want[1] {
			t.Errorf("%s leaves; %d jobs ran behind the thin link, want %v", leaves, thin, want)
		}
	}
}

func TestRegionsBehindOneLinkKeepToItsCapTogether(t *testing.T) {
	shared := []SharedLink{{Rate: 2e6, Regions: []string{"a", "b", "empty"}}}
	u := newUplinks(t, Config{Links: map[string]float64{"a": 5e5}, SharedLinks: shared}, map[string]float64{"a": 1e9, "b": 1e9}, "a", "b")
	u.hold("empty")
	task := u.write(Task{User: "u"}, 500, 4e5)
	if u.play(1000); u.ended[task] < 90 || u.ended[task] > 110 {
		t.Errorf("100 s of the link took %.0f s", u.ended[task])
	}
}

func TestFullCachesOrSitesGiveSlotsToJobsThatReadLittle(t *testing.T) {
	const rate = 4.0 * gib / 1000 // enough for four readers
	for name, c := range map[string]struct {
		cache, site float64
		readers     [2]int
	}{"no limit": {0, 0, [2]int{16, 16}}, "cache": {rate, 0, [2]int{4, 6}}, "site": {0, rate, [2]int{4, 6}}} {
		g := newRig(t, Config{SiteLinks: map[string]float64{"s": c.site}})
		g.hold("a", 1)
		g.SetServing("a", c.cache)
		g.join(Machine{Resources: Resources{Cores: 16}, Region: "a", Site: "s"})
		g.submit(Task{User: "other"}, Job{Needs: Needs{Resources: Resources{Cores: 16}}, Estimate: 1000, Saves: true})
		g.pass(1)
		readers := g.submit(Task{User: "u"}, many(100, reading(1))...)
		g.submit(Task{User: "u"}, many(300, reading())...)
		for task := range g.tasks { // so that none sends scouts ahead
			g.RecallRuns(task, 1, 1000)
		}
		g.pass(3)
		g.End(g.running[0].ID, nil)
		if n := len(slices.DeleteFunc(g.match(), func(b Binding) bool { return b.ID.Task != readers })); n < c.readers[0] || n > c.readers[1] {
			t.Errorf("%s: %d readers started, want %v", name, n, c.readers)
		}
		g.audit()
	}
}

func TestAJobRunsWhereItsInputsAreStoredUnlessThatRegionHasNoCache(t *testing.T) {
	for _, cached := range []bool{true, false} {
		g := newRig(t, Config{Links: links()})
		g.hold("a")
		far, near := g.join(Machine{Resources: Resources{Cores: 4}, Region: "a"}), g.join(Machine{Resources: Resources{Cores: 4}, Region: "b"})
		j := reading(1)
		j.Inputs[0].Stored = "b"
		task := g.submit(Task{User: "u"}, j)
		if cached {
			g.hold("b")
			g.expect([2]uint64{task, near})
			if g.pass(5); len(g.ordered("a"))+len(g.ordered("b")) > 0 {
				t.Error("a link was given an order")
			}
		} else if g.carry("a", 1); len(g.pass(2)) != 1 || g.running[0].Pilot != far {
			t.Errorf("with no cache beside the stores, %v run", g.running)
		}
		g.audit()
	}
}
