package backend

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Local runs pilots on this machine. A pilot's output is a file that was locked
// before it started, so the lock says that it lives, whoever started it and
// whatever has become of its process id.
type Local struct{ Job }

func (l Local) pidFile(name string) string { return l.Log(name) + ".pid" }

// Start implements Backend.
func (l Local) Start(_ context.Context, name string) error {
	log, err := os.OpenFile(l.Log(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if err := syscall.Flock(int(log.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	// The script comes through a pipe because it holds the token.
	script, feed, err := os.Pipe()
	if err != nil {
		return err
	}
	defer script.Close()
	defer feed.Close()
	cmd := exec.Command("/bin/sh")
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = script, log, log, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() { _ = cmd.Wait() }()
	// The shell runs nothing before it has the whole group, so no pilot lacks its file.
	if err := os.WriteFile(l.pidFile(name), []byte(strconv.Itoa(cmd.Process.Pid)), 0o600); err != nil {
		return err
	}
	_, err = feed.WriteString("{\n" + l.script(name, "", "exec") + "} </dev/null\n")
	return err
}

func (l Local) alive(name string) (bool, error) {
	log, err := os.Open(l.Log(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer log.Close()
	err = syscall.Flock(int(log.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return true, nil
	}
	return false, err
}

// List implements Backend.
func (l Local) List(context.Context) (pilots []Pilot, err error) {
	entries, err := os.ReadDir(l.Logs)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		name, ok := strings.CutSuffix(e.Name(), ".log.pid")
		if !ok || !strings.HasPrefix(name, l.Prefix) {
			continue
		}
		alive, err := l.alive(name)
		if err != nil {
			return nil, err
		}
		if !alive {
			_ = os.Remove(l.pidFile(name))
			continue
		}
		pid, err := os.ReadFile(l.pidFile(name))
		if err != nil {
			return nil, err
		}
		pilots = append(pilots, Pilot{Name: name, ID: string(pid), State: Running})
	}
	return pilots, nil
}

// Stop implements Backend.
func (l Local) Stop(_ context.Context, p Pilot) error {
	if alive, err := l.alive(p.Name); !alive {
		return err
	}
	pid, err := strconv.Atoi(p.ID)
	if err != nil || pid <= 1 {
		return fmt.Errorf("%s holds no process id", l.pidFile(p.Name))
	}
	if err := syscall.Kill(pid, syscall.SIGTERM); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// Lag implements Backend.
func (Local) Lag() time.Duration { return 0 }

// Describe implements Backend.
func (l Local) Describe(name string) string { return l.redacted().script(name, "", "exec") }
