package users

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/bench/history"
)

// DeliverTo has the tasks that say so, or all, delivered to a folder. It returns the destination that the grid then needs, if any.
// Only the stores that are named may use it, and without any nothing is delivered.
func (u *Users) DeliverTo(folder string, stores []string, all bool) ([]*api.Destination, error) {
	to := &api.Destination{Name: "centre", Url: folder, Durable: true, Stores: stores}
	for i, b := range u.batches {
		if len(stores) > 0 && (all || b.jobs[0].Deliver) {
			u.destination, b.seen, b.keeping = folder, map[string]stamp{}, &api.Keeping{Deliver: to.GetName() + ":" + b.key, DropCopies: all && i%2 == 1}
		}
	}
	if u.destination == "" {
		return nil, nil
	}
	return []*api.Destination{to}, os.MkdirAll(folder, 0o755)
}

type stamp struct {
	inode         uint64
	size, changed int64
}

// lookAtDestination records a task's delivery, and its folder, if the grid has said something new of it.
func (u *Users) lookAtDestination(b *batch, d *api.DeliveryStatus, final bool) {
	if proto.Equal(d, b.delivery) && !final {
		return
	}
	entry := &history.Delivery{Task: b.task, State: d.GetState(), Jobs: int(d.GetDelivered()), Reason: d.GetReason(), Files: map[string]history.DeliveredFile{}}
	folder, now := os.DirFS(filepath.Join(u.destination, "user", plainName(b.jobs[0].User), b.key)), map[string]stamp{}
	_ = fs.WalkDir(folder, ".", func(name string, e fs.DirEntry, _ error) error { // what cannot be read counts as missing
		if name == ".tess-parts" && d.GetState() != api.DeliveryDone {
			return fs.SkipDir
		}
		if info, err := fs.Stat(folder, name); err == nil && !info.IsDir() {
			if now[name] = (stamp{info.Sys().(*syscall.Stat_t).Ino, info.Size(), info.ModTime().UnixNano()}); now[name] != b.seen[name] {
				content, _ := fs.ReadFile(folder, name)
				entry.Files[name] = history.DeliveredFile{SHA256: fmt.Sprintf("%x", sha256.Sum256(content)), Inode: now[name].inode}
			}
		}
		return nil
	})
	for name := range b.seen {
		if _, there := now[name]; !there {
			entry.Files[name] = history.DeliveredFile{}
		}
	}
	b.delivery, b.seen = d, now
	u.log.Add(history.Entry{Delivery: entry})
}
