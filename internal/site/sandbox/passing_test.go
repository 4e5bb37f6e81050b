package sandbox

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func listing(dirs ...string) func() map[string]string {
	known := map[string]string{}
	for _, dir := range dirs {
		known[dir] = dir
	}
	return func() map[string]string { return known }
}

func TestPilotsThatComeAndGoFailNoSandbox(t *testing.T) {
	scratch := t.TempDir()
	must(t, errors.Join(os.Chmod(scratch, 0o755), MkdirAll(scratch+"/pool"), MkdirAll(scratch+"/far")))
	var known []string
	for i := range 4 {
		known = append(known, fmt.Sprint(scratch, "/pool/", i), fmt.Sprint(scratch, "/far/", i))
	}
	put(t, scratch+"/pool/notes", "notes")
	h := newHost(t, Config{Mounts: []string{scratch}, Crowd: scratch + "/pool", Others: func() []string { return nil }, Known: listing(known...)})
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

// mountSilent mounts a disk that hangs until the returned file is closed, and is dead from then on.
func mountSilent(t *testing.T, dir string) *os.File {
	t.Helper()
	must(t, os.Mkdir(dir, 0o755))
	fuse, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err == nil {
		t.Cleanup(func() { fuse.Close() })
		err = unix.Mount("silent", dir, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", fuse.Fd()))
	}
	if err != nil {
		t.Skip("no FUSE:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return fuse
}

func TestAnotherPilotsDeadDiskFailsNoSandbox(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	data := t.TempDir()
	put(t, data+"/notes", "notes")
	mountSilent(t, data+"/disk").Close()
	h := newHost(t, Config{Mounts: []string{data}, Known: listing(data + "/disk/work")})
	if got := shell(t, acquire(t, h, "ada"), "cat "+data+"/notes"); got != "notes" {
		t.Errorf("a job reads %q", got)
	}
}

// The disk is also an entry of a folder that is rebuilt, for a secret and for the pilots beside this one.
func TestAHungDiskInAMountHoldsUpNoSandbox(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	data := t.TempDir()
	put(t, data+"/notes", "notes")
	put(t, data+"/token", "secret")
	put(t, data+"/sound/work/job", "secret")
	mountSilent(t, data+"/disk")
	h := newHost(t, Config{
		Dir: data + "/own", Mounts: []string{data}, Hide: []string{data + "/token"},
		Crowd: data, Others: func() []string { return nil }, Known: listing(data+"/disk/work", data+"/sound/work"),
	})
	must(t, h.CheckMounts(nil))
	box := acquire(t, h, "ada")
	must(t, box.Ready())
	put(t, data+"/token", "renewed")
	if got := shell(t, box, "cd "+data+"; cat token sound/work/job notes; grep -q '"+data+"/disk ro' /proc/self/mountinfo || echo no disk"); got != "notes" {
		t.Errorf("a job reads %q", got)
	}
}

func TestAPilotThatStartsAgainIsHiddenAgain(t *testing.T) {
	data, run := t.TempDir(), "first"
	put(t, data+"/far/work/job", "secret")
	h := newHost(t, Config{Mounts: []string{data}, Known: func() map[string]string { return map[string]string{data + "/far/work": run} }})
	must(t, os.RemoveAll(data+"/far/work"))
	put(t, data+"/far/work/job", "secret")
	run = "second"
	if got := shell(t, acquire(t, h, "ada"), "cat "+data+"/far/work/job"); got != "" {
		t.Errorf("a job reads %q", got)
	}
}

// takeRequests plays a FUSE server that starts, and then answers each request with errno.
// With 0 it takes each and answers none. No signal ends the wait for that.
func takeRequests(fd int, errno unix.Errno) {
	const start = 26
	request, order := make([]byte, 1<<21), binary.NativeEndian
	for {
		ready := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); errors.Is(err, unix.EINTR) {
			continue
		}
		if _, err := unix.Read(fd, request); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return
		}
		if order.Uint32(request[4:]) == start {
			reply := make([]byte, 80)
			copy(reply[8:16], request[8:])
			for at, value := range map[int]uint32{0: 80, 16: 7, 20: 31, 28: 1 << 18, 36: 4096} { // length, version, parallel lookups, write size
				order.PutUint32(reply[at:], value)
			}
			_, _ = unix.Write(fd, reply)
		} else if errno != 0 {
			reply := order.AppendUint32(order.AppendUint32(nil, 16), -uint32(errno))
			_, _ = unix.Write(fd, append(reply, request[8:16]...)) // some requests take no answer
		}
	}
}

func TestASandboxEndsThoughADiskNeverAnswers(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	data := t.TempDir()
	go takeRequests(int(mountSilent(t, data+"/disk").Fd()), 0)
	defer unix.Unmount(data+"/disk", unix.MNT_FORCE|unix.MNT_DETACH) //nolint:errcheck // it frees all who wait
	h := newHost(t, Config{Mounts: []string{data}, Known: listing(data + "/disk/work")})
	closed := make(chan struct{})
	go func() { h.Close(); close(closed) }()
	select {
	case <-closed:
	case <-time.After(time.Minute):
		t.Error("the pilot waits for the disk")
	}
}

func TestAPilotThatStartsOnADiskBesideIsHiddenFromTheNextJob(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	pool := t.TempDir()
	must(t, errors.Join(MkdirAll(pool+"/b"), mountEmpty(pool+"/b", 0o755)))
	defer unix.Unmount(pool+"/b", unix.MNT_DETACH) //nolint:errcheck // the namespace ends with the test
	put(t, pool+"/b/notes", "notes")
	h := newHost(t, Config{
		Dir: pool + "/a", Mounts: []string{pool}, Crowd: pool, Others: func() []string { return nil }, Far: func() []string { return []string{pool + "/b/work"} },
	})
	put(t, pool+"/b/work/job", "secret")
	if got := shell(t, acquire(t, h, "ada"), "cd "+pool+"; cat b/work/job b/notes"); got != "notes" {
		t.Errorf("a job reads %q", got)
	}
}

func TestADiskBesideMayFailWithAnyError(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	for _, errno := range []unix.Errno{unix.EKEYEXPIRED, unix.ESHUTDOWN} {
		data := t.TempDir()
		put(t, data+"/notes", "notes")
		go takeRequests(int(mountSilent(t, data+"/disk").Fd()), errno)
		h := newHost(t, Config{
			Dir: data + "/own", Mounts: []string{data}, Crowd: data, Others: func() []string { return nil }, Far: func() []string { return []string{data + "/disk/work"} },
		})
		if got := shell(t, acquire(t, h, "ada"), "cat "+data+"/notes"); got != "notes" {
			t.Errorf("with %v a job reads %q", errno, got)
		}
	}
}

// A cover on a network's disk may be lost while the table of mounts still has it.
func TestASandboxThatShowsADiskBesideServesOneJob(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	pool := t.TempDir()
	must(t, errors.Join(MkdirAll(pool+"/b"), mountEmpty(pool+"/b", 0o755)))
	defer unix.Unmount(pool+"/b", unix.MNT_DETACH) //nolint:errcheck // the namespace ends with the test
	put(t, pool+"/b/work/job", "secret")
	h := newHost(t, Config{
		Dir: pool + "/a", Mounts: []string{pool}, Crowd: pool, Others: func() []string { return nil },
		Far: func() []string { return []string{pool + "/b/work"} },
	})
	used := map[*Sandbox]bool{}
	for job := range 5 {
		c, err := h.Acquire(Tenant{User: "ada"})
		must(t, err)
		if got := shell(t, c, "cat "+pool+"/b/work/job; true"); got != "" || used[c] {
			t.Errorf("job %d reads %q; its sandbox was used before: %v", job, got, used[c])
		}
		used[c] = true
		h.Release(c)
	}
}
