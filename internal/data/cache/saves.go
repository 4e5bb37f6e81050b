package cache

import (
	"path/filepath"

	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/disks"
)

// KeepSaves adds the server of jobs' saves, which share the cache's disks. It must be run.
func (c *Cache) KeepSaves() (*checkpoint.Server, error) {
	var others []checkpoint.Disk
	for _, d := range c.Blocks.Others() {
		others = append(others, checkpoint.Disk{Dir: filepath.Join(d.Dir, disks.SavesFolder), Loaded: d.Loaded, Room: func() checkpoint.Room {
			store := d.Store()
			if store == nil {
				return nil
			}
			store.Withhold(progressLimit(d.Size))
			return store
		}})
	}
	first, room := c.Blocks.Saves()
	return checkpoint.NewServer(c.node, filepath.Join(first.Dir, disks.SavesFolder), CheckpointLimit(first.Size), room, others...)
}
