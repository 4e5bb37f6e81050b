package dispatch

import (
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/placement"
)

// withStores says in which regions' stores a unit's inputs are, so that it runs there. A task over the archive costs one look at the catalogue.
func (b *backlog) withStores(u schedule.Job) schedule.Job {
	if chained, known := b.chained[u.ID.Task]; known && !chained || b.tasks[u.ID.Task] == nil {
		return u
	}
	for i := range u.Inputs {
		f, err := catalog.File(b.db, u.Inputs[i].File) // whoever needs the file reports an error
		// A chained job may have the archive's files after its own, by --with.
		if b.chained[u.ID.Task] = b.chained[u.ID.Task] || err == nil && f.GetObject() != ""; !b.chained[u.ID.Task] {
			break
		}
		if regions := f.GetRegions(); len(regions) > 0 && slices.Contains(b.storeless, regions[0]) {
			u.Inputs[i].StoresAway = true
		} else if len(regions) > 0 && b.dir.Region(regions[0]) != nil {
			u.Inputs[i].Stored = regions[0]
		}
	}
	return u
}

// watchStores has chained tasks read afresh when two of a region's stores go down, and so perhaps both copies of an input, or when they are back.
// Meanwhile such inputs are staged like any others, and no job waits for them in a slot.
func (b *backlog) watchStores(nodes []*api.NodeState) {
	var storeless []string
	up, down := map[string]int{}, map[string]int{}
	for _, n := range nodes {
		if region := n.GetNode().GetRegion(); n.GetNode().GetRole() == api.Role_ROLE_STORE && b.dir.Region(region) != nil {
			if n.GetUp() {
				up[region]++
			} else if down[region]++; down[region] == 2 {
				storeless = append(storeless, region)
			}
		}
	}
	if b.now < b.graceUntil {
		return
	}
	b.toCentre = slices.DeleteFunc(slices.Clone(storeless), func(region string) bool { return up[region] >= placement.Least })
	if slices.Sort(storeless); slices.Equal(storeless, b.storeless) {
		return
	}
	b.storeless = storeless
	tasks := slices.DeleteFunc(slices.Sorted(maps.Keys(b.tasks)), func(task uint64) bool { return !b.chained[task] })
	for _, task := range tasks { // all first, since they may share files
		b.sched.CloseTask(task)
	}
	for _, task := range tasks {
		b.open(b.tasks[task])
	}
}

// steerOutputs is p's SyncResponse.to_centre. Stores that are cut off from the leader alone still give its pilots receipts, on which nothing could commit.
func (b *backlog) steerOutputs(p *pilot) *bool {
	toCentre := slices.Contains(b.toCentre, p.region)
	if toCentre == p.request.GetToCentre() || b.now < b.graceUntil {
		return nil
	}
	return new(toCentre)
}
