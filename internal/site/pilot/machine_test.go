package pilot

import (
	"os"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestScratchInMemoryIsLentOnce(t *testing.T) {
	for _, c := range []struct {
		asked              *api.Resources
		free, memory, disk int64
	}{
		{nil, 80, 50, 50},
		{nil, 10, 90, 10},
		{&api.Resources{DiskBytes: 70}, 80, 30, 70},
		{&api.Resources{MemoryBytes: 20}, 90, 20, 80},
		{&api.Resources{MemoryBytes: 100}, 90, 50, 50}, // all of an allocation
	} {
		if memory, disk := divide(c.asked, 100, c.free, true); memory != c.memory || disk != c.disk {
			t.Errorf("asked %v with %d free, it lends %d of memory and %d of disk", c.asked, c.free, memory, disk)
		}
	}
	if memory, disk := divide(nil, 100, 80, false); memory != 100 || disk != 80 {
		t.Errorf("with a real disk it lends %d and %d", memory, disk)
	}
}

func TestAnEmptyMountPointIsNoRepository(t *testing.T) {
	dir := t.TempDir()
	if _, err := findRepositories([]string{"sft.example.org=" + dir}, true); err == nil || !strings.Contains(err.Error(), "nothing is mounted") {
		t.Errorf("an empty folder gave %v", err)
	}
	if err := os.Mkdir(dir+"/lcg", 0o755); err != nil {
		t.Fatal(err)
	}
	if _, err := findRepositories([]string{"sft.example.org=" + dir}, true); err != nil {
		t.Error(err)
	}
}
