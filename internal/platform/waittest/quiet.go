package waittest

import (
	"os"
	"syscall"
	"testing"
)

// QuietDir is t.TempDir for a disk that must be sound. On the real one, other tests' writes can hold a sync up for seconds,
// and tess rightly takes that for a slow or hung disk. So it is in memory if there is room, except for a benchmark.
func QuietDir(t testing.TB) string {
	t.Helper()
	const memory, room = "/dev/shm", 4 << 30
	var fs syscall.Statfs_t
	if _, timed := t.(*testing.B); timed || syscall.Statfs(memory, &fs) != nil || fs.Bavail*uint64(fs.Bsize) < room {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(memory, "tess-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}
