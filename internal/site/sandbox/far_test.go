package sandbox

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// A flakyRoot fails every look-up of the name "bad".
type flakyRoot struct{ *fs.LoopbackNode }

func (r flakyRoot) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if name == "bad" {
		return nil, syscall.EIO
	}
	return r.LoopbackNode.Lookup(ctx, name, out)
}

// farDisk mounts what passes for a network's disk.
func farDisk(t *testing.T) string {
	dir := open(t)
	root, err := fs.NewLoopbackRoot(open(t))
	must(t, err)
	server, err := fs.Mount(dir, flakyRoot{root.(*fs.LoopbackNode)}, &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, AllowOther: true}})
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	must(t, server.WaitMount())
	return dir
}

func TestAFolderThatIsReplacedOnANetworksDiskOutdatesASandbox(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	for script, want := range map[string]bool{"touch v1/new; rmdir v2": false, "ln -sfn v2 calib; rmdir v1": true, "mv v1 old; mv v2 v1; rmdir old": true} {
		site := farDisk(t)
		must(t, errors.Join(MkdirAll(site+"/v1"), MkdirAll(site+"/v2"), os.Symlink("v1", site+"/calib")))
		c := acquire(t, newHost(t, Config{Mounts: []string{site + "/calib"}}), "ada")
		must(t, c.Ready())
		must(t, exec.Command("sh", "-ec", "cd "+site+"; "+script).Run())
		if err := c.Outdated(0); (err != nil) != want {
			t.Errorf("%s: %v", script, err)
		}
	}
}

func TestALookUpThatTheDiskFailsIsSeen(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	site := farDisk(t)
	c := acquire(t, newHost(t, Config{Mounts: []string{site}}), "ada")
	needTracing(t, c)
	for _, look := range []string{"test -e", "test -r", "stat", "readlink"} {
		for name, want := range map[string]bool{"bad": true, "missing": false} {
			if _, seen := watched(t, c, look+" "+site+"/"+name); seen.Has(trace.FileFailed) != want {
				t.Errorf("%s %s: the sandbox saw %v", look, name, seen)
			}
		}
	}
}
