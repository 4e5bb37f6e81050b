package sandbox

import (
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"syscall"
)

// openFiles lists the regular files that the processes have open, as far as the caller may see them.
// pick is given the link in /proc of each descriptor, and says which count.
func openFiles(pids []int, pick func(link string) bool) (files []fs.FileInfo) {
	for _, pid := range pids {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		for _, fd := range numbered(dir) {
			if link := dir + strconv.Itoa(fd); pick(link) {
				if file, err := os.Stat(link); err == nil && file.Mode().IsRegular() {
					files = append(files, file)
				}
			}
		}
	}
	return files
}

// allocated adds up the room that the files take, each once.
func allocated(files []fs.FileInfo) (total int64) {
	seen := map[[2]uint64]bool{}
	for _, file := range files {
		stat := file.Sys().(*syscall.Stat_t)
		if id := [2]uint64{stat.Dev, stat.Ino}; !seen[id] {
			seen[id], total = true, total+stat.Blocks*512
		}
	}
	return total
}
