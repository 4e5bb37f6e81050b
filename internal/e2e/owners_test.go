package e2e

import (
	"os"
	"testing"
)

// readings are the ways in which a destination comes to be read back.
func readings(t *testing.T, test func(g depot, change func() depot)) {
	t.Helper()
	for _, way := range []string{"in place", "moved to empty storage", "moved from storage that is gone"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			g := startDepot(t, 0)
			g.makeDurable()
			test(g, func() depot {
				if way == "moved from storage that is gone" {
					must(0, os.RemoveAll(g.disk))
				}
				if way != "in place" {
					g.disk = t.TempDir()
					must(0, g.moveTo(t.Context(), g.disk))
				}
				return g
			})
		})
	}
}

// Bugs 8473, 8472 and 8354.
func TestAReadingNeverChangesWhoseFolderItIs(t *testing.T) {
	t.Parallel()
	readings(t, func(g depot, change func() depot) {
		owners := map[string]string{"older": g.submit("echo good >o", "--wait"), "around": g.submit("echo good >o", "--wait")}
		g.submit("echo bad >o", "--wait", "--deliver", "disk:older")
		g.submit("echo bad >o", "--wait", "--deliver", "disk:around/within")
		givenUp := g.submit("echo bad >o", "--wait", "--deliver", "disk:given-up", "--drop-copies")
		g.Run("export", "--cancel", givenUp, "disk:given-up")
		owners["given-up"] = g.submit("echo good >o", "--wait")
		for folder, task := range owners {
			must(0, os.RemoveAll(g.disk+"/"+folder))
			g.Run("export", task, "disk:"+folder)
		}
		owners["refused"] = g.submit("echo good >o", "--wait", "--deliver", "disk:refused")
		refused := g.submit("echo bad >o", "--count", "2", "--wait")
		g.says(1, "not this task's", "export", refused, "disk:refused")
		g.Run("rm", "--force", refused+".1")

		g = change()
		for range 2 {
			g.says(1, "the outputs of 1 task are not whole", "admin", "verify", "disk") // that whose only copies were deleted
			for folder, task := range owners {
				g.Run("wait", task)
				g.likeGet(task, folder)
			}
		}
	})
}

// The log alone would say otherwise of both folders.
func TestTheMarkSaysWhoseFolderItWasBeforeAMove(t *testing.T) {
	t.Parallel()
	g, next := startDepot(t, 0), t.TempDir()
	first := g.submit("echo 1 >o", "--wait", "--deliver", "disk:skim")
	must(0, os.Rename(g.disk+"/skim", g.disk+"/aside"))
	g.submit("echo 2 >o", "--wait", "--deliver", "disk:skim")
	must(0, os.RemoveAll(g.disk+"/skim"))
	must(0, os.Rename(g.disk+"/aside", g.disk+"/skim"))

	g.submit("echo 1 >o", "--wait", "--deliver", "disk:removed")
	must(0, os.RemoveAll(g.disk+"/removed"))
	g.Run("rm", g.submit("echo 2 >o", "--wait", "--deliver", "disk:removed"))

	must(0, g.moveTo(t.Context(), next))
	g.says(0, "2 tasks could not be delivered again", "admin", "verify", "disk")
	g.disk = next
	g.likeGet(first, "skim")
	if _, err := os.Stat(next + "/removed"); err == nil {
		t.Error("a discarded task is where the operator is about to copy another's only files")
	}
}

func TestAReadingLeavesAClearedFolderToTheTaskThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	readings(t, func(g depot, change func() depot) {
		g.submit("echo 1 >o", "--wait", "--deliver", "disk:skim")
		must(0, os.RemoveAll(g.disk+"/skim"))
		second := g.submit("test $TESS_ATTEMPT -gt 1 || sleep 1000; echo 2 >o", "--deliver", "disk:skim")
		g.comesToSay("1 job is running", "why", second)
		g = change()
		g.says(0, "1 task could not be delivered again", "admin", "verify", "disk")
		g.Run("hold", second)
		g.Run("release", second)
		g.Run("wait", second)
		g.likeGet(second, "skim")
	})
}
