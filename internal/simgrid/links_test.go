package simgrid

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/simgrid/simnet"
)

// capLink gives a region's link a rate, and tells the grid.
func (g *grid) capLink(region string, link simnet.Link) {
	g.shape(g.regions[region], link)
	for _, r := range g.layout.GetRegions() {
		if r.GetName() == region {
			r.LinkBytesPerS = link.Rate
		}
	}
	g.layout.Settings.Copies = 3 // as on many machines
	must(g.admin.Admin.Apply(context.Background(), &api.ApplyRequest{Layout: g.layout}))
}

// sentFrom counts all the bytes that have left a region by its link.
func (g *grid) sentFrom(region string) (bytes int64) {
	g.net.Change(func() { bytes = g.regions[region].out.Carried })
	return bytes
}

// sumNew runs a short job on each file of a new dataset, checks them all, and returns how long the task took.
func (u *user) sumNew(files, size int) time.Duration {
	dataset, want := u.fresh("events"), map[string]string{}
	check(os.Mkdir(u.path("archive", dataset), 0o700))
	for i := range files {
		data := noise(fmt.Sprint(dataset, i), size)
		check(os.WriteFile(u.path("archive", dataset, fmt.Sprintf("%03d", i)), []byte(data), 0o600))
		want[fmt.Sprint(i, "/o")], want[fmt.Sprint(i, "/stdout")] = sumLine("tag", data), sumLine("tag", data)
	}
	must(u.AddDataset(u.ctx, dataset, dataset+"/"))
	began := time.Now()
	task := u.submit(&api.TaskSpec{Datasets: []string{dataset}, FilesPerJob: 1, Program: making("sum", 1, "tag", "{input}")})
	u.finish(task)
	took := time.Since(began)
	u.expect(task, want)
	return took
}

// All that the caches send waits as it would behind their readers' blocks.
func TestALinkIsFilledThoughItsCachesRequestsAreSlowToGetOut(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const files, size, rate = 30, 2 << 20, 1.5e6
		g.build(shape{matchmakers: 3, origins: 1, regions: 1, pilots: 2, slots: 8})
		g.capLink("r0", simnet.Link{Rate: rate, Delay: 5 * time.Millisecond, Queue: 150 * time.Millisecond})
		u := g.newUser("user")
		u.sumNew(8, 100_000)
		for _, c := range g.all("cache") {
			g.net.Change(func() { c.out.Delay = 300 * time.Millisecond })
		}
		used := files * size / rate / u.sumNew(files, size).Seconds()
		if g.note("the task used %.2f of the link", used); used < 0.6 {
			g.failf("the link stood idle")
		}
	})
}

// A region stores outputs during a cut, and each then needs a copy at the centre, which its thin link takes over a minute to carry.
func TestCommitsPassTheCopiesThatFollowACut(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const jobs, size, rate = 64, 150_000, 100e3
		g.build(shape{matchmakers: 3, origins: 1, regions: 1, stores: 2, pilots: 4, slots: jobs / 4})
		g.capLink("r0", simnet.Link{Rate: rate, Delay: 5 * time.Millisecond, Queue: time.Second})
		u := g.newUser("user")
		task := u.submit(&api.TaskSpec{Count: jobs, Program: making("fill", 30, "{job}", size)})
		time.Sleep(20 * time.Second)
		g.net.Cut(func(from, to string) bool { return g.named[from].Region == "r0" && g.named[to].Region == "" })
		time.Sleep(lease / 2)
		g.net.Cut(nil)
		healed := time.Now()
		g.within(20*time.Second, "the jobs have committed", func() { u.finish(task) })
		g.within(5*time.Second, "new ones have too", func() { u.finish(u.submit(&api.TaskSpec{Count: 8, Program: making("whose", 1)})) })
		time.Sleep(time.Until(healed.Add(api.Duration(1.5 * jobs * size / rate))))
		var copied int64
		for _, n := range must(g.check()).GetNodes() {
			if n.GetNode().GetRole() == api.Role_ROLE_STORE && n.GetNode().GetRegion() == "" {
				copied += n.GetStatus().GetUsedBytes()
			}
		}
		carried := g.sentFrom("r0")
		if g.note("the centre has %d bytes, and %d have crossed", copied, carried); copied < jobs*size || carried > 1.5*jobs*size {
			g.failf("the centre has %d bytes of the %d, and %d have crossed", copied, jobs*size, carried)
		}
	})
}

// Bug 6106. A region with one store parks its outputs during a cut. That store has them too, and must leave them to those who carry them.
func TestParkedOutputsCrossOnceAndTheSmallDoNotWaitForTheLarge(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const large, size, rate = 24, 400_000, 200e3
		g.build(shape{matchmakers: 3, origins: 1, regions: 1, stores: 1, pilots: 4, slots: 10})
		g.capLink("r0", simnet.Link{Rate: rate, Delay: 5 * time.Millisecond, Queue: 500 * time.Millisecond})
		u := g.newUser("user")
		skim := u.submit(&api.TaskSpec{Count: large, Program: making("fill", 30, "{job}", size)})
		plots := u.submit(&api.TaskSpec{Count: 16, Program: making("fill", 30, "{job}", 2000)})
		time.Sleep(20 * time.Second)
		g.net.Cut(func(from, to string) bool { return g.named[from].Region == "r0" && g.named[to].Region == "" })
		time.Sleep(3 * lease)
		g.net.Cut(nil)
		healed, before := time.Now(), g.sentFrom("r0")
		u.finish(plots)
		small := time.Since(healed)
		u.finish(skim)
		all, crossed := time.Since(healed), float64(g.sentFrom("r0")-before)/(large*size)
		if g.note("the small took %v, all took %v, and %.2f times their bytes crossed", small, all, crossed); small > all*2/3 || crossed > 1.15 {
			g.failf("the small took %v of %v, and %.2f times the bytes crossed", small, all, crossed)
		}
	})
}
