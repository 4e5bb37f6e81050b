package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/api"
)

func TestNothingIsDeliveredUnderAnEmptyMountPoint(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 2)
	g.submit(someFiles, "--wait", "--deliver", "disk:first")
	must(0, errors.Join(os.Rename(g.disk, g.disk+".away"), os.Mkdir(g.disk, 0o777)))
	task := g.submit(someFiles, "--deliver", "disk:second")
	g.comesToSay("not mounted", "why", task)
	if left := must(os.ReadDir(g.disk)); len(left) > 0 {
		t.Errorf("%v is under the mount point", left)
	}
	must(0, errors.Join(os.Remove(g.disk), os.Rename(g.disk+".away", g.disk)))
	g.Run("wait", task)
	g.likeGet(task, "second")
}

// memories lists the files in which the stores note the marks that they have seen.
func (g *depot) memories() (files []string) {
	must(0, filepath.WalkDir(g.Dir, func(name string, _ os.DirEntry, _ error) error { // other files come and go
		if is, _ := filepath.Match("destination-*", filepath.Base(name)); is {
			files = append(files, name)
		}
		return nil
	}))
	return files
}

func TestAnEmptyTopIsNotMarkedIfTheLogHasDeliveriesThere(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 2)
	g.submit(someFiles, "--wait", "--deliver", "disk:first")
	for _, mark := range append(g.memories(), g.disk+"/"+api.TopMark) { // as a release without marks leaves it
		must(0, os.Remove(mark))
	}
	must(0, errors.Join(os.Rename(g.disk, g.disk+".away"), os.Mkdir(g.disk, 0o777)))
	task := g.submit(someFiles, "--deliver", "disk:second")
	g.comesToSay("not mounted", "why", task)
	must(0, errors.Join(os.Remove(g.disk), os.Rename(g.disk+".away", g.disk)))
	g.Run("wait", task)
	g.likeGet(task, "second")

	g.amend(func(l *api.Layout) { l.Destinations[0].Url = t.TempDir() }) // a move to an empty folder needs no mark from the operator
	g.submit(someFiles, "--wait", "--deliver", "disk:third")
}

func TestAMountPointThatOneStoreRemembersHoldsForAll(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 3)
	g.submit(someFiles, "--wait", "--deliver", "disk:first")
	for _, file := range g.memories() {
		if string(must(os.ReadFile(file))) == g.disk && filepath.Base(filepath.Dir(file)) == "store-0" {
			must(0, os.WriteFile(file+"-mounts", []byte("group/all"), 0o600))
		}
	}
	g.amend(func(l *api.Layout) { l.Destinations[0].Url, l.Destinations[0].Stores = g.disk+"/", []string{"store-1"} }) // the leader has yet to ask about this url
	task := g.submit(someFiles, "--deliver", "disk:/group/all/second")
	g.comesToSay("group/all is not mounted", "why", task)
	g.submit(someFiles, "--wait", "--deliver", "disk:/group/other/third")
	must(0, os.MkdirAll(g.disk+"/group/all/earlier", 0o777))
	g.Run("wait", task)
}

func TestExportVouchesOnlyForWhatTheFolderHolds(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 2)
	task := g.submit(someFiles, "--count", "3", "--wait", "--deliver", "disk:whole")
	must(0, errors.Join(os.MkdirAll(g.disk+"/old/7/deep", 0o777), os.WriteFile(g.disk+"/old/7/deep/skim", nil, 0o666), os.WriteFile(g.disk+"/old/README", nil, 0o666)))
	g.says(1, "7/deep/skim", "export", task, "disk:old")
	must(0, os.Remove(g.disk+"/old/7/deep/skim"))
	g.says(0, "Exported 3 jobs", "export", task, "disk:old")

	g.Run("rm", task+".1")
	g.says(0, "Exported 3 jobs", "export", task, "disk:whole")
	g.says(1, "2 jobs delivered to disk:/short, which lacks 1", "export", task, "disk:short")
	if s := must(g.Admin.Tasks.Status(t.Context(), &api.StatusRequest{Task: 1})); s.Delivery("disk:/short").GetState() != api.DeliveryStopped {
		t.Errorf("a client that knows only the state is told %v", s.GetDeliveries())
	}
	must(0, os.Remove(g.disk+"/whole/1/run"))
	g.says(1, "2 jobs delivered to disk:/whole, which lacks 1", "export", task, "disk:whole")
	g.Run("rm", task)
}

func TestTheWayToOnlyCopiesCannotBeRemoved(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 3)
	g.amend(func(l *api.Layout) { l.Destinations[0].Stores, l.Destinations[0].Durable = []string{"store-0"}, true })
	task := g.submit(someFiles, "--wait", "--deliver", "disk:skim", "--drop-copies")
	g.says(1, "only copy", "admin", "node", "drain", "store-0")
	renamed := &api.ApplyRequest{Layout: must(g.Admin.Admin.GetDirectory(t.Context(), &api.GetDirectoryRequest{})).GetLayout()}
	renamed.Layout.Destinations[0].Name = "eos"
	if _, err := g.Admin.Admin.Apply(t.Context(), renamed); err == nil {
		t.Error("the destination has been renamed")
	}
	g.Run("rm", task)
	must(g.Admin.Admin.Apply(t.Context(), renamed))
}

func TestADryRunShowsTheDestinationAndTheExpiry(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 2)
	for _, words := range []string{"disk:/skim", "30 days"} {
		g.says(0, words, "submit", "--dry-run", "--deliver", "disk:skim", "--keep", "30d", "--", "true")
	}
}
