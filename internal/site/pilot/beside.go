package pilot

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"

	"example.org/tess/internal/site/sandbox"
)

// otherPilots lists the folders of the pilots whose --dir is in crowd. One that has the default may be yet to make its own.
// Another disk may hang, so far has the places on such disks where a pilot would work, without a look at them.
func otherPilots(crowd, own string) (dirs, far []string) {
	crowd, _ = filepath.EvalSymlinks(crowd)
	entries, _ := os.ReadDir(crowd) // what the pilot cannot list, its jobs cannot either
	mounts, _ := mountinfo.GetMounts(nil)
	disks := map[string]string{}
	for _, m := range mounts {
		if !under(crowd, m.Mountpoint) {
			disks[m.Mountpoint] = m.FSType
		}
	}
	self, _ := filepath.EvalSymlinks(own)
	for _, entry := range entries {
		dir := filepath.Join(crowd, entry.Name())
		if entry.IsDir() && disks[dir] == "" && strings.HasPrefix(entry.Name(), "tess-pilot-") {
			dirs = append(dirs, dir)
			continue
		}
		if entry.Type().IsRegular() {
			continue
		}
		switch work, disk := sandbox.ResolveNear(filepath.Join(dir, filepath.Base(own)), disks, nil); {
		case work == "" || work == self || disk == "autofs":
		case disk == "":
			dirs = append(dirs, work)
		default:
			far = append(far, work)
		}
	}
	return dirs, far
}

// under reports whether path is dir or lies below it.
func under(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}
