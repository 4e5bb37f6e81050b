package job

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/sandbox"
)

// hang mounts a disk over dir that answers nothing, until mend is called.
func hang(t *testing.T, dir string) (mend func()) {
	fuse, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err == nil {
		t.Cleanup(func() { fuse.Close() })
		err = unix.Mount("silent", dir, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", fuse.Fd()))
	}
	if err != nil {
		t.Skip("no FUSE:", err)
	}
	mend = func() { _ = unix.Unmount(dir, unix.MNT_DETACH); fuse.Close() } // it may have been called
	t.Cleanup(mend)
	return mend
}

func TestAJobIsHandedBackWhileItsRepositoryOrAMountHangs(t *testing.T) {
	if !onSmallDisk(t) {
		return
	}
	site, repo := newSite(t, "a"), newSite(t, "setup.sh")
	m := newMachine(t, func(box *sandbox.Config, cfg *Config) {
		box.Mounts, cfg.CVMFS = []string{site}, map[string]string{"sw": repo}
	})
	needsIsolation(m)
	plain, asking := shell("true"), shell("test -e /cvmfs/sw/setup.sh")
	asking.Needs.Tags = []string{api.CVMFSTag + "sw"}
	for dir, b := range map[string]*api.Binding{repo: asking, site: plain} {
		mend := hang(t, dir)
		m.settings.LeaseS = 0.1
		for _, m.runner.cfg.MountTime = range []time.Duration{5 * time.Second, time.Hour} { // the second job does not wait
			o := m.run(b)
			if o.ends(machineAtFault, errSilent.Error()); o.GetCause() != api.Cause_CAUSE_MACHINE {
				t.Errorf("the fault is %v", o.GetCause())
			}
		}
		if b == asking {
			m.run(plain).gives(nil)
		}
		mend()
		waittest.Until(t, "a job that runs", func() bool { return m.run(b).GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED })
	}
}
