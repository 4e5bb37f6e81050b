package pilot

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Pilots in other containers cannot be asked where their folders are, and leave no record here, so the mounts are searched for them.
// A mount may be vast, or hold another that hangs, so the search takes the nearest folders first, and ends early.

func (p *Pilot) checkStrangers() error {
	found, end := make(chan error, 1), time.Now().Add(checkTime)
	go func() { found <- p.findStranger(end) }()
	select {
	case err := <-found:
		return err
	case <-time.After(checkTime):
		return nil
	}
}

func (p *Pilot) findStranger(end time.Time) error {
	const mostFolders, deepest = 2000, 4
	type place struct {
		dir   string
		depth int
	}
	var queue []place
	for _, mount := range p.cfg.Mounts {
		mount, _ = filepath.Abs(mount) // the sandboxes have just done so
		if dir, err := filepath.EvalSymlinks(mount); err == nil && p.boxes.Exposes(dir) != "" {
			queue = append(queue, place{dir, 1})
		}
	}
	for i := 0; i < min(len(queue), mostFolders) && time.Now().Before(end); i++ {
		entries, _ := os.ReadDir(queue[i].dir) // nor could a job list it
		for _, e := range entries {
			var stat unix.Stat_t
			switch path := filepath.Join(queue[i].dir, e.Name()); {
			case !e.IsDir():
			case !folderName.MatchString(e.Name()):
				if queue[i].depth < deepest {
					queue = append(queue, place{path, queue[i].depth + 1})
				}
			case unix.Lstat(path, &stat) == nil && int(stat.Uid) == os.Geteuid() && p.boxes.Exposes(path) != "":
				return fmt.Errorf("cannot show %s to jobs, since it holds %s, which belongs to another pilot: remove that if its pilot has ended, "+
					"or --mount only the folders that jobs need", p.boxes.Exposes(path), path)
			}
		}
	}
	return nil
}
