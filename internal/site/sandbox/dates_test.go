package sandbox

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADiskDatesEveryWrite(t *testing.T) {
	dir := t.TempDir()
	var fs unix.Statfs_t
	must(t, unix.Statfs(dir, &fs))
	if !slices.Contains([]int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC}, fs.Type) {
		t.Skip("the temporary folder is on no plain disk")
	}
	if !datesEveryWrite(dir) {
		t.Error("sent files would be read again for nothing")
	}
}
