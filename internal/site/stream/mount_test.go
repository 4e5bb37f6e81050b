package stream

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/site/sandbox"
)

// mountedBench has the file in a sandbox.
type mountedBench struct {
	*bench
	box *sandbox.Sandbox
	cue func() // called when the program writes to stderr
}

// onEachKernel tests with and without the kernel's cache, and with and without tracing, which changes how signals kill.
func onEachKernel(t *testing.T, size int, slack time.Duration, test func(*mountedBench)) {
	t.Parallel()
	for i, name := range []string{"direct", "cached", "direct untraced", "cached untraced"} {
		t.Run(name, func(t *testing.T) {
			b := &mountedBench{bench: newBench(t, size, slack), cue: func() {}}
			host, err := sandbox.New(sandbox.Config{Dir: t.TempDir(), NoTracing: i >= 2})
			b.must(err)
			t.Cleanup(host.Close)
			if why := host.Fuse(); why != nil {
				t.Skip(why)
			}
			b.box, err = host.Acquire(sandbox.Tenant{Fuse: true})
			b.must(err)
			defer host.Discard(b.box)
			b.must(b.box.Ready())
			mount, err := sandbox.ServeFuse(b.box, func(device *os.File) (*Mount, error) {
				return newMount(device, b.box.Pending, []uint64{fuse.CAP_DIRECT_IO_ALLOW_MMAP, 0}[i%2])
			})
			b.must(err)
			mount.Show("1", b.Session, 0)
			b.Expect(0, 1)
			test(b)
		})
	}
}

func (b *mountedBench) Write(p []byte) (int, error) {
	b.t.Logf("%s", p)
	b.cue()
	return len(p), nil
}

// prints runs a script that has the file as $0, and must succeed.
func (b *mountedBench) prints(script, want string) {
	b.t.Helper()
	if _, err := exec.LookPath("/usr/bin/python3"); err != nil && strings.Contains(script, "python3") {
		b.t.Skip("needs /usr/bin/python3")
	}
	var out strings.Builder
	path := filepath.Join(b.box.Inside(b.box.Inputs()), sandbox.FuseFolder, "1", "a b%?.root")
	result, err := b.box.Run(b.t.Context(), sandbox.Command{Args: []string{"sh", "-c", script, path}, Env: []string{"PATH=/usr/bin:/bin"}, Stdout: &out, Stderr: b})
	if got := strings.Join(strings.Fields(out.String()), " "); err != nil || result.ExitCode != 0 || got != want {
		b.t.Errorf("%s: printed %q, want %q: %+v %v", script, got, want, result, err)
	}
}

func (b *mountedBench) sum() string { return fmt.Sprintf("%x -", sha256.Sum256(b.data)) }

func TestAMountedFileIsLikeAnyOther(t *testing.T) {
	onEachKernel(t, 5<<20+3, time.Hour, func(b *mountedBench) {
		b.prints(`sha256sum <"$0"`, b.sum())
		b.prints(`cp --sparse=auto "$0" copy && sha256sum <copy`, b.sum())
		b.prints(`tar -cSf - "$0" 2>/dev/null | tar -xOf - | sha256sum`, b.sum())
		b.prints(`stat -c '%s %F' "$0"; ls "${0%/*}"; echo x >>"$0" || rm -f "$0" || echo kept`, "5242883 regular file a b%?.root kept")
		for _, flags := range []string{"MAP_SHARED", "MAP_PRIVATE"} {
			b.prints(`python3 -c 'import hashlib, mmap; print(hashlib.sha256(mmap.mmap(0, 0, mmap.`+flags+`, mmap.PROT_READ)).hexdigest(), "-")' <"$0"`, b.sum())
		}
		b.settles(nil)
	})
}

func TestAMountedFileFetchesWhatIsRead(t *testing.T) {
	onEachKernel(t, 20<<20, time.Hour, func(b *mountedBench) {
		b.prints(`for at in 3 30 60; do dd if="$0" bs=200000 skip=$at count=1 status=none; done | wc -c`, "600000")
		if fetched, touched := b.fetched.Load(), b.touched.Load(); touched < 600_000 || fetched > 3*(200_000+2*grain+2*mappedAhead) {
			b.t.Errorf("fetched %d bytes, and noted %d", fetched, touched)
		}
	})
}

func TestAReaderThatLeavesAHeldUpFileSpoilsTheRun(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"timeout": `timeout 3 cat "$0"`,
		"kill":    `timeout -s KILL 3 cat "$0"`,
		"mapped":  `python3 -c 'import mmap, signal; m = mmap.mmap(0, 0, prot=mmap.PROT_READ); signal.alarm(3); m[0]' <"$0"`,
		"handler": `python3 -c 'import os, signal; signal.signal(signal.SIGALRM, lambda *_: 1/0); signal.alarm(3); os.read(0, 9)' <"$0"`,
		"thread":  `python3 -c 'import os, threading; t = threading.Thread(target=os.read, args=(0, 9), daemon=True); t.start(); t.join(3)' <"$0"`,
	} {
		t.Run(name, func(t *testing.T) {
			onEachKernel(t, 100, 0, func(b *mountedBench) {
				b.stall(time.Hour)
				b.prints(script+" | wc -c", "0")
				b.settles(ErrGaveUp)
			})
		})
	}
}

func TestShortWaitsForOneFileAddUp(t *testing.T) {
	onEachKernel(t, 20<<20, 0, func(b *mountedBench) {
		b.stall(patience * 2 / 3)
		b.prints(`timeout 2 cat "$0" >/dev/null; echo $?`, "124")
		b.settles(ErrGaveUp)
		if b.meter.abandoned.Load() == 0 {
			b.t.Error("a next run would get no further")
		}
	})
}

func TestAReaderThatIsKilledBetweenReadsSpoilsTheRunIfItsFileWasHeldUp(t *testing.T) {
	t.Parallel()
	const threads = `python3 -c 'import os, threading, time; [threading.Thread(target=time.sleep, args=(99,), daemon=True).start() for _ in range(9)]; os.read(0, 9); `
	for name, c := range map[string]struct {
		script string
		slack  time.Duration
		want   error
	}{
		"by a timer":         {threads + `os.kill(os.getpid(), 14); time.sleep(99)' <"$0"; true`, 0, ErrGaveUp},
		"by its pipe":        {`cat "$0" | timeout 0.1 wc -c; true`, 0, ErrGaveUp},
		"it exits":           {threads + `' <"$0"`, 0, nil},
		"it has had enough":  {`head -c 9 "$0" >/dev/null`, 0, nil},
		"it was not held up": {`cat "$0" | timeout 0.1 wc -c; true`, time.Hour, nil},
	} {
		t.Run(name, func(t *testing.T) {
			onEachKernel(t, 100, c.slack, func(b *mountedBench) {
				b.stall(6 * patience)
				b.prints(c.script, "")
				b.settles(c.want)
			})
		})
	}
}

func TestShortWaitsForAllFilesAddUpForAProgramThatExpectsNone(t *testing.T) {
	onEachKernel(t, 20<<20, 0, func(b *mountedBench) {
		r := b.current()
		r.mu.Lock()
		r.prompt = true
		r.mu.Unlock()
		b.stall(patience / 3)
		b.prints(`for at in 1 2 3 4 5; do dd if="$0" bs=4096 skip=${at}000 count=1 status=none; done | wc -c`, "20480")
		b.settles(ErrGaveUp)
	})
}

func TestAChildsEndSpoilsNoRead(t *testing.T) {
	onEachKernel(t, 100, 0, func(b *mountedBench) {
		b.stall(3 * patience)
		b.prints(`sleep 0.2 & exec sha256sum <"$0"`, b.sum())
		b.settles(nil)
	})
}

// Each goes on without what it had asked for, and then asks for the same bytes, just as one that tries again would.
func TestAnInterruptedReadIsNotClearedByAskingAgain(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"a second pass": `timeout 3 cat "$0" | wc -c; echo >&2; cat "$0" | wc -c`,
		"the next record": `python3 -c 'import ctypes, os, signal; signal.signal(signal.SIGALRM, lambda *_: 0); signal.alarm(3)
read = lambda: print(max(ctypes.CDLL(None).read(0, ctypes.create_string_buffer(100), 100), 0))
read(); os.write(2, b"."); read()' <"$0"`,
	} {
		t.Run(name, func(t *testing.T) {
			onEachKernel(t, 100, 0, func(b *mountedBench) {
				stalled, resume := context.WithCancel(b.t.Context())
				b.cue = resume
				b.before(func(context.Context, int64) error { <-stalled.Done(); return nil })
				b.prints(script, "0 100")
				b.settles(ErrGaveUp)
			})
		})
	}
}

func TestAFileReadThatFailsIsToldToTheRun(t *testing.T) {
	onEachKernel(t, 100, time.Hour, func(b *mountedBench) {
		b.before(func(context.Context, int64) error { return content.ErrUnavailable })
		b.prints(`cat "$0" | wc -c`, "0")
		if err := b.failure.Load(); err == nil || !errors.Is(*err, content.ErrUnavailable) {
			b.t.Errorf("the run heard %v", err)
		}
	})
}

func TestAFreezeSpoilsARunThatMayHaveLostAReaderUnseen(t *testing.T) {
	t.Parallel()
	const frozen = `echo >&2; until [ -e thawed ]; do sleep 0.01; done;`
	for script, want := range map[string]error{
		frozen + `sleep 1`:                                  ErrGaveUp,
		`exec <"$0";` + frozen + `exec <&-; sleep 1`:        ErrGaveUp,
		`exec <"$0";` + frozen + `sleep 1; cat >/dev/null`:  nil,
		`cat "$0" >/dev/null; sleep 2;` + frozen + "exit 0": nil,
	} {
		t.Run("", func(t *testing.T) {
			onEachKernel(t, 100, time.Hour, func(b *mountedBench) {
				b.cue = func() {
					if b.freeze(); strings.Contains(script, "<&-") { // the freeze lasts until the file has been closed
						r := b.current()
						thaw := func(at time.Time) (files int) {
							r.mu.Lock()
							defer r.mu.Unlock()
							r.thawed = at
							return r.files
						}
						thaw(time.Now().Add(time.Hour))
						defer func() {
							for thaw(time.Now().Add(time.Hour)) > 0 && r.ctx.Err() == nil {
								time.Sleep(tick)
							}
							thaw(time.Now())
						}()
					}
					_ = os.WriteFile(b.box.Work()+"/thawed", nil, 0o600)
				}
				b.prints(script, "")
				if err := b.Settle(b.t.Context()); !errors.Is(err, want) {
					b.t.Errorf("%s: got %v", script, err)
				}
			})
		})
	}
}

func TestACloseThatWaitedForAFrozenPilotSpoilsTheRun(t *testing.T) {
	var got error
	r := &run{ctx: t.Context(), files: 1, ticked: time.Now().Add(-time.Hour), failed: func(err error) { got = err }}
	if r.noteFile(nil, -1); !errors.Is(got, ErrGaveUp) {
		t.Errorf("the run heard %v", got)
	}
}
