package cache

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node"
)

func TestNoCacheWritesUnderAMountPointWhoseDiskIsAway(t *testing.T) {
	r, table := newRegionAlone(t, longLease, 1, 0, 0), filepath.Join(t.TempDir(), "fstab")
	r.disks = someDisks(t, 64<<20, 64<<20)
	point := r.disks[0].Dir
	t.Setenv("LIBMOUNT_FSTAB", table)
	must(t, os.WriteFile(table, []byte("LABEL=tess "+point+" xfs nofail"), 0o600))

	ended, end := context.WithCancel(t.Context())
	end()
	_, _ = node.Start(ended, api.Role_ROLE_CACHE, node.Options{Dir: point + "/own", Log: slog.New(slog.DiscardHandler)})
	c := r.startCache(&api.Node{Name: "c0", CapacityBytes: 128 << 20}, "")
	r.settle()
	r.read(r.add(block), r.add(block), r.add(block))
	if fatal, others := c.Blocks.Problems(); len(fatal) > 0 || len(others) != 1 || !strings.Contains(others[0], "mount it") {
		t.Errorf("it reports %q and %q", fatal, others)
	}
	must(t, os.Remove(point)) // so it is empty
}
