package e2e

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

// Servers start on empty folders, as after a power cut that leaves their disks unmounted, and the disks come while they run.
func TestServersTakeUpTheirOwnFoldersWhenThoseComeLate(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Lease = units.Duration(3 * time.Second)
	g := gridtest.Start(t, shape)
	var tasks []string
	work := func() {
		tasks = append(tasks, g.Run("submit", "--count", "12", "--wait", "--", "head", "-c", "600000", "/dev/urandom"))
	}
	rename := func(from, to string) {
		if err := os.Rename(from, to); err != nil {
			t.Fatal(err)
		}
	}
	work()
	awaitHealthy(g)
	late := append(named(g, "store")[:2], named(g, "matchmaker")[0])
	for _, name := range late {
		g.Kill(name)
		rename(g.Process(name).Dir, g.Process(name).Dir+".disk")
	}
	startNodes(t, g, late...)
	work()
	for _, name := range late {
		dir := g.Process(name).Dir
		if err := unix.Renameat2(unix.AT_FDCWD, dir+".disk", unix.AT_FDCWD, dir, unix.RENAME_EXCHANGE); err != nil {
			t.Fatal(err)
		}
	}
	work()
	awaitHealthy(g)
	for _, name := range late {
		g.Kill(name)
		startNodes(t, g, name)
	}
	for _, task := range tasks {
		g.Run("get", task, t.TempDir())
	}
}
