package e2e

import (
	"errors"
	"os"
	"testing"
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
	must(0, os.Remove(g.disk+"/whole/1/run"))
	g.says(1, "2 jobs delivered to disk:/whole, which lacks 1", "export", task, "disk:whole")
}
