package job

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/local"
)

func newTracedRotting(t *testing.T) *rotting {
	r := newRotting(t)
	if err := r.runner.cfg.Sandboxes.Isolation(); err != nil {
		t.Skip(err)
	}
	if err := r.runner.cfg.Sandboxes.Tracing(); err != nil {
		t.Skip(err)
	}
	return r
}

func needsPython(t *testing.T) {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
}

// Each program gets at one file in its own way. That file rots after the program has used it, and others rot that it has not.
func TestEveryWayToAFileOfTheSoftwareIsChecked(t *testing.T) {
	const script = "#!/bin/sh\n:\n#thirteen"
	for name, use := range map[string]string{
		"its name":              "cat /opt/env/d/it",
		"a link inside":         "cat /opt/env/link/it",
		"a link from outside":   "ln -s /opt/env/d l; cat l/../d/it",
		"a working folder":      "cd /opt/env/d; cat it",
		"an open folder":        "exec 7</opt/env; cat /dev/fd/7/d/it",
		"an exec":               "/opt/env/d/it",
		"a script's first line": "/opt/env/outer",
		"a mount of its own":    "mkdir m; unshare -rm sh -c 'mount --rbind /opt/env m && cat m/d/it' || cat /opt/env/d/it",
	} {
		t.Run(name, func(t *testing.T) {
			r, b := newTracedRotting(t), shell("("+use+") >/dev/null || exit; "+pause)
			b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{
				"d/": "", "d/it*": script, "link@": "d", "outer*": "#!/opt/env/link/it\n", "unused": "thirteen long",
			})}
			if name != "a mount of its own" {
				r.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(13, rot) }).ends(api.Outcome_OUTCOME_SUCCEEDED, "")
			}
			r.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(int64(len(script)), rot) }).ends(machineAtFault, local.ErrDamaged.Error())
		})
	}
}

// The filter that follows a program for its saves must leave these calls to the tracer's.
func TestAProgramThatItsPilotSavesIsSeenToChangeItsMounts(t *testing.T) {
	r := newTracedRotting(t)
	if err := r.runner.cfg.Sandboxes.Saving(); err != nil {
		t.Skip(err)
	}
	b := autoSaved(shell("mkdir m; unshare -rm sh -c 'mount --rbind /opt/env m && cat m/table' || cat /opt/env/table; " + pause))
	b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{"table": "thirteen long"})}
	r.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(13, rot) }).ends(machineAtFault, local.ErrDamaged.Error())
}

func TestSoftwareThatHasAnotherNameIsCheckedWhole(t *testing.T) {
	for at, use := range map[string]string{
		"/lib/tess-env": "cat /lib/tess-env/table", // most machines have a link there
		"/tmp/a/env":    "mv /tmp/a /tmp/b; cat /tmp/b/env/table /tmp/a/env/table; mv /tmp/b /tmp/a",
	} {
		t.Run(at, func(t *testing.T) {
			r, b := newTracedRotting(t), shell("("+use+") 2>/dev/null; "+pause)
			b.Software = &api.Shown{Path: at, Tree: r.tree(map[string]string{"table": "thirteen long"})}
			r.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(13, rot) }).ends(machineAtFault, local.ErrDamaged.Error())
		})
	}
}

func TestALongRunEndsSoonAfterItHasReadRottenSoftware(t *testing.T) {
	r, b := newTracedRotting(t), shell(pause+"cat /opt/env/table; exec sleep 600")
	b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{"table": "thirteen long"})}
	r.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(13, rot) }).ends(machineAtFault, local.ErrDamaged.Error())
}

func TestABinarysLoaderIsChecked(t *testing.T) {
	const usual, own = "/lib64/ld-linux-x86-64.so.2", "/opt/env/its-own-loader.so2"
	program, _ := os.ReadFile("/bin/true")
	loader, err := os.ReadFile(usual)
	if err != nil || !strings.Contains(string(program), usual) {
		t.Skip("this machine has another loader")
	}
	r, b := newTracedRotting(t), shell("/opt/env/true || exit; "+pause)
	b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{
		"true*": strings.Replace(string(program), usual, own, 1), filepath.Base(own) + "*": string(loader),
	})}
	r.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(int64(len(loader)), rot) }).ends(machineAtFault, local.ErrDamaged.Error())
}

func TestANameThatHasGoneFromTheSoftwareSpoilsARunThatMissesIt(t *testing.T) {
	for name, command := range map[string][]string{
		"a lookup":            {"sh", "-c", "test -e /opt/env/bin/true; true"},
		"a link from outside": {"sh", "-c", "ln -s /opt/env l; test -e l/bin/true; true"},
		"a listing":           {"ls", "/opt/env/bin"},
		"the PATH":            {"true"},
		"a start":             {"/opt/env/bin/true"},
	} {
		t.Run(name, func(t *testing.T) {
			r, b := newTracedRotting(t), shell("")
			b.Program.Command, b.Program.Env = command, map[string]string{"PATH": "/opt/env/bin:/usr/bin:/bin"}
			b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{"bin/": "", "bin/true*": "#!/bin/sh\n:\n#"})}
			r.run(b).ends(api.Outcome_OUTCOME_SUCCEEDED, "")
			r.harm(13, os.Remove)
			r.run(b).ends(machineAtFault, local.ErrDamaged.Error())
			r.run(b).ends(api.Outcome_OUTCOME_SUCCEEDED, "")
		})
	}
}

// The input rots after the program has had it. That is found only by reading it again, which is needed only if the tracer has not checked.
func TestAnInputIsReadAgainOnlyIfTheTracerCouldNotCheckIt(t *testing.T) {
	needsPython(t)
	for read, again := range map[string]bool{
		"os.read(f, 9); os.pread(f, 5, 3); os.sendfile(1, f, None, 2)": false,
		"os.lseek(f, 1, os.SEEK_DATA); os.lseek(f, 1, os.SEEK_HOLE)":   false,
		"mmap.mmap(f, 0, prot=mmap.PROT_READ)[:]":                      true,
	} {
		t.Run(read, func(t *testing.T) {
			r, b := newTracedRotting(t), shell(`python3 -c 'import mmap, os, sys; f = os.open(sys.argv[1], 0); `+read+`' $1 || exit; `+pause, "{input}")
			b.Inputs = []*api.Input{r.input("a", "thirteen long")}
			o := r.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(13, rot) })
			if again {
				o.ends(machineAtFault, local.ErrDamaged.Error())
			} else {
				o.ends(api.Outcome_OUTCOME_SUCCEEDED, "")
			}
		})
	}
}

// The program gets wrong bytes with no read that the tracer could hold to the input's sums.
func TestRotInAnInputIsFoundThoughNoReadOfItShowsThat(t *testing.T) {
	needsPython(t)
	const size = 100_000
	hollow := func(path string) error {
		was, err := os.Stat(path)
		if err != nil {
			return err
		}
		return cmp.Or(os.Chmod(path, 0o644), os.Truncate(path, 0), os.Truncate(path, size), os.Chmod(path, was.Mode()), os.Chtimes(path, was.ModTime(), was.ModTime()))
	}
	python := func(code string) string {
		return `python3 -c 'import fcntl, os, struct, sys; f = os.open(sys.argv[1], 0); ` + code + `' $1`
	}
	for name, read := range map[string]string{
		"it seeks data":       python("os.lseek(f, 0, os.SEEK_DATA)"),
		"it seeks a hole":     python("os.lseek(f, 0, os.SEEK_HOLE)"),
		"it asks for extents": python(`fcntl.ioctl(f, 0xC020660B, struct.pack("QQ4I", 0, 1 << 20, 0, 0, 0, 0))`),
		"an overlay gives it another inode": `mkdir m e; unshare -rm sh -c 'mount -t tmpfs t e && mount -t overlay o -o xino=on,lowerdir=e:${0%/*} m && cat m/a' $1 ||
			cat $1`,
	} {
		t.Run(name, func(t *testing.T) {
			r, b := newTracedRotting(t), shell(pause+"("+read+") >/dev/null 2>&1; true", "{input}")
			b.Inputs = []*api.Input{r.input("a", strings.Repeat("a", size))}
			r.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(size, hollow) }).ends(machineAtFault, changedOnDisk)
		})
	}
}

func TestNoFileThatAProgramIsGivenReachesItPastTheKernelsCache(t *testing.T) {
	needsPython(t)
	r, b := newTracedRotting(t), shell(`sleep 0.05; echo >own; python3 -c 'import errno, fcntl, os, sys
FICLONE = 0x40049409
for name in sys.argv[1], "/opt/env/table", "sent", "own":
	opened, changed = os.open(name, os.O_DIRECT), os.open(name, 0)
	fcntl.fcntl(changed, fcntl.F_SETFL, os.O_DIRECT)
	try: refused = fcntl.ioctl(os.open("clone", os.O_CREAT | os.O_WRONLY), FICLONE, opened)
	except OSError as e: refused = e.errno == errno.EXDEV
	print(*(int(fcntl.fcntl(f, fcntl.F_GETFL) & os.O_DIRECT != 0) for f in (opened, changed)), int(refused))' $1; rm own clone`, "{input}")
	var disk unix.Statfs_t
	if unix.Statfs(t.TempDir(), &disk) != nil || !slices.Contains([]int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}, disk.Type) {
		t.Skip("this file system may lack O_DIRECT, or dates of birth")
	}
	b.Inputs, b.Bundle = []*api.Input{r.input("a", "bytes")}, r.tree(map[string]string{"sent": "bytes"})
	b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{"table": "bytes"})}
	r.run(b).gives(map[string]string{"stdout": "0 0 1\n0 0 1\n0 0 1\n1 1 0\n"})
}
