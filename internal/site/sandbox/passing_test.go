package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPilotsThatComeAndGoFailNoSandbox(t *testing.T) {
	scratch := t.TempDir()
	must(t, errors.Join(os.Chmod(scratch, 0o755), MkdirAll(scratch+"/pool"), MkdirAll(scratch+"/far")))
	var known []string
	for i := range 4 {
		known = append(known, fmt.Sprint(scratch, "/pool/", i), fmt.Sprint(scratch, "/far/", i))
	}
	put(t, scratch+"/pool/notes", "notes")
	h := newHost(t, Config{Mounts: []string{scratch}, Crowd: scratch + "/pool", Others: func() []string { return nil }, Known: func() []string { return known }})
	ctx, stop := context.WithCancel(t.Context())
	var pilots sync.WaitGroup
	defer pilots.Wait()
	defer stop()
	pilots.Go(func() {
		for ctx.Err() == nil {
			for _, dir := range known {
				if os.Remove(dir) != nil {
					_ = os.Mkdir(dir, 0o700)
				}
			}
		}
	})
	for range 30 {
		c, err := h.buildAndWait()
		must(t, err)
		c.destroy()
	}
}

func TestAnotherPilotsDeadDiskFailsNoSandbox(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	data := t.TempDir()
	put(t, data+"/notes", "notes")
	must(t, os.Mkdir(data+"/disk", 0o755))
	fuse, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err == nil {
		err = unix.Mount("dead", data+"/disk", "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", fuse.Fd()))
		fuse.Close()
	}
	if err != nil {
		t.Skip("no FUSE:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(data+"/disk", unix.MNT_DETACH) })
	h := newHost(t, Config{Mounts: []string{data}, Known: func() []string { return []string{data + "/disk/work"} }})
	if got := shell(t, acquire(t, h, "ada"), "cat "+data+"/notes"); got != "notes" {
		t.Errorf("a job reads %q", got)
	}
}
