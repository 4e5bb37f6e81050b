package dispatch

import (
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/schedule"
)

// withStores says in which regions' stores a unit's inputs are, so that it runs there. A task over the archive costs one look at the catalogue.
func (b *backlog) withStores(u schedule.Job) schedule.Job {
	if chained, known := b.chained[u.ID.Task]; known && !chained || b.tasks[u.ID.Task] == nil {
		return u
	}
	for i := range u.Inputs {
		f, err := catalog.File(b.db, u.Inputs[i].File)
		if b.chained[u.ID.Task] = err == nil && f.GetObject() != ""; !b.chained[u.ID.Task] { // whoever needs the file reports an error
			break
		}
		if regions := f.GetRegions(); len(regions) > 0 && b.dir.Region(regions[0]) != nil {
			u.Inputs[i].Stored = regions[0]
		}
	}
	return u
}
