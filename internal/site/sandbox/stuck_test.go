package sandbox

import (
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/waittest"
)

// runUntilStuck runs a script that makes the file "up", has stick make it hang, and wants the sandbox to give up.
func runUntilStuck(t *testing.T, c *Sandbox, text string, stick func(kill func())) {
	c.killTicks = 3
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	ended := make(chan error, 1)
	go func() {
		_, err := c.Run(ctx, script(text, io.Discard))
		ended <- err
	}()
	waittest.Until(t, "the program to start", func() bool { _, err := os.Stat(c.Work() + "/up"); return err == nil })
	stick(kill)
	select {
	case err := <-ended:
		if !errors.Is(err, errStuck) || !c.broken {
			t.Errorf("got %v, and the sandbox is broken: %v", err, c.broken)
		}
	case <-time.After(time.Minute):
		t.Error("the run does not end")
	}
}

func TestARunEndsThoughAProcessCannotBeCollected(t *testing.T) {
	for name, killed := range map[string]bool{"the program is killed": true, "the program exits": false} {
		t.Run(name, func(t *testing.T) {
			bothModes(t, func(t *testing.T, c *Sandbox) {
				// A traced process is not reported to its parent until the tracer has waited for it, or has ended as this thread does.
				runtime.LockOSThread()
				must(t, unix.Mkfifo(c.Work()+"/exit", 0o600))
				must(t, c.Give(c.Work()+"/exit"))
				runUntilStuck(t, c, "sleep 1000 & : >up; read x <exit", func(kill func()) {
					if err := unix.PtraceSeize(below(c.supervisor.Pid)[1]); err != nil {
						t.Skip("cannot trace a program: ", err)
					}
					if killed {
						kill()
					} else {
						must(t, os.WriteFile(c.Work()+"/exit", []byte("\n"), 0))
					}
				})
			})
		})
	}
}

func TestAKilledRunEndsThoughItsSupervisorHangs(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		runUntilStuck(t, c, ": >up; exec sleep 1000", func(kill func()) {
			must(t, c.supervisor.Signal(unix.SIGSTOP))
			must(t, unix.Waitid(unix.P_PID, c.supervisor.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
			kill()
		})
	})
}
