package backend

import (
	"bytes"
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
// before it started, so a free lock says that it has ended, whoever started it and
// whatever has become of its process id. A helper that its setup left running holds
// the lock too, so the process is also known by when it began.
type Local struct{ Job }

func (l Local) pidFile(name string) string { return l.Log(name) + ".pid" }

func (l Local) startFile(name string) string { return l.Log(name) + ".start" }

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
	pid := strconv.Itoa(cmd.Process.Pid)
	start, err := began(pid)
	if err != nil {
		return err
	}
	// The shell runs nothing before it has the whole script, so no pilot lacks its file.
	if err := errors.Join(os.WriteFile(l.startFile(name), []byte(start), 0o600), os.WriteFile(l.pidFile(name), []byte(pid), 0o600)); err != nil {
		return err
	}
	_, err = feed.WriteString(piped(l.script(name, "", "exec")))
	return err
}

// began is a process's start time, or "" if it has ended.
func began(pid string) (string, error) {
	stat, err := os.ReadFile("/proc/" + pid + "/stat")
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ESRCH) {
		return "", err
	}
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])) // from the third on
	if len(fields) < 20 || fields[0] == "Z" {
		return "", nil
	}
	return fields[19], nil
}

// process returns a pilot's process id, or "" if it has ended.
func (l Local) process(name string) (string, error) {
	if held, err := l.locked(name); !held {
		return "", err
	}
	pid, err := os.ReadFile(l.pidFile(name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	start, _ := os.ReadFile(l.startFile(name)) // an older factory wrote none
	if now, err := began(string(pid)); now == "" || len(start) > 0 && now != string(start) {
		return "", err
	}
	return string(pid), nil
}

func (l Local) locked(name string) (bool, error) {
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
		pid, err := l.process(name)
		if err != nil {
			return nil, err
		}
		if pid == "" {
			_, _ = os.Remove(l.startFile(name)), os.Remove(l.pidFile(name))
			continue
		}
		pilots = append(pilots, Pilot{Name: name, ID: pid, State: Running})
	}
	return pilots, nil
}

// Stop implements Backend.
func (l Local) Stop(_ context.Context, p Pilot) error {
	if pid, err := l.process(p.Name); pid == "" {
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
