package e2e

import (
	"errors"
	"os"
	"strconv"
	"testing"

	"example.org/tess/api"
)

// Bug 5012.
func TestVerifyDropsNoCopiesThatTheirOwnerHasKept(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.makeDurable()
	task, finish := g.halfDelivered("--drop-copies")
	g.Run("export", "--cancel", task, "disk:skim")
	finish()
	g.Run("admin", "verify", "disk")
	must(0, os.RemoveAll(g.disk+"/skim/1"))
	status := must(g.Admin.Tasks.Status(t.Context(), &api.StatusRequest{Task: must(strconv.ParseUint(task, 10, 64))}))
	if status.Delivery("disk:/skim").GetDropsCopies() {
		t.Fatal("the delivery that was given up drops copies again")
	}
	g.Run("get", task, t.TempDir())
}

// Bug 5013. A delivery that was given up and begun again drops no more, but its folder still has only copies.
func TestVerifyRestoresWhateverGetNeeds(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	g.makeDurable()
	tasks := map[string]string{}
	deliver := func(folder string) {
		tasks[folder] = g.submit(someFiles, "--wait", "--deliver", "disk:"+folder, "--drop-copies")
	}
	deliver("skim/fit")
	must(0, os.Rename(g.disk+"/skim/fit", g.disk+"/aside")) // earlier releases delivered around it
	deliver("skim")
	must(0, os.Rename(g.disk+"/aside", g.disk+"/skim/fit"))
	deliver("again")
	g.Eventually("the copies to go", func() bool { return g.storesUse() < 70000 })
	g.Run("export", "--cancel", tasks["again"], "disk:again")
	g.Run("export", tasks["again"], "disk:again")
	must(0, errors.Join(os.CopyFS(next, os.DirFS(g.disk)), os.RemoveAll(next+"/skim/fit"), os.RemoveAll(next+"/again/.tess-lists"), g.moveTo(t.Context(), next)))
	g.says(0, "3 tasks are whole", "admin", "verify", "disk")
	must(0, os.RemoveAll(g.disk))
	for folder, task := range tasks {
		must(os.Stat(next + "/" + folder + "/.tess-lists/0"))
		g.Eventually(folder+" to be read from the new url", func() bool { _, _, code := g.Try("get", task, t.TempDir()); return code == 0 })
	}
}
