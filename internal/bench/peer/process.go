package peer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"example.org/tess/internal/bench/flow"
)

// nobody runs the servers, since neither system will as root.
const nobody = 65534

func asNobody(command ...string) []string {
	id := strconv.Itoa(nobody)
	return append([]string{"setpriv", "--reuid", id, "--regid", id, "--clear-groups"}, command...)
}

// home makes folders for nobody, the first of which gets a file "config".
func home(config string, dirs ...string) error {
	for _, dir := range dirs {
		if err := errors.Join(os.MkdirAll(dir, 0o755), os.Chown(dir, nobody, nobody)); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(dirs[0], "config"), []byte(config), 0o644)
}

// start runs a server in dir until ctx ends, with its output in the file "output" there. It gets process ids of its
// own, so that all it started dies with it, and HTCondor's scans of /proc see one machine. It is the grandchild of the process returned.
func start(ctx context.Context, dir string, env []string, command ...string) (*exec.Cmd, error) {
	output, err := os.Create(filepath.Join(dir, "output"))
	if err != nil {
		return nil, err
	}
	defer output.Close()
	args := slices.Concat([]string{"--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", `"$@"; exit`, "-"}, asNobody(command...))
	cmd := exec.CommandContext(ctx, "unshare", args...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, append(env, "PATH=/usr/bin:/bin"), output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd, cmd.Start()
}

// serve starts a server that must last the night.
func (n *night) serve(ctx context.Context, dir string, env []string, command ...string) error {
	cmd, err := start(ctx, dir, env, command...)
	if err == nil {
		n.background(func() error {
			err := cmd.Wait()
			output, _ := os.ReadFile(filepath.Join(dir, "output"))
			return errors.Join(fmt.Errorf("%s ended by itself: %s", filepath.Base(dir), output[max(0, len(output)-1000):]), err)
		})
	}
	return err
}

// await asks until the answer is yes, for at most a minute.
func await(ctx context.Context, what string, ready func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for !ready() {
		if err := flow.Sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("wait for %s: %w", what, err)
		}
	}
	return nil
}
