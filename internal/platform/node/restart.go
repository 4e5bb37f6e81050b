package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"example.org/tess/internal/platform/folder"
)

// restartPause keeps a disk that fails every start from taking a core.
const restartPause = time.Second

// Restart replaces this process with a new start of the same command, under the same process id.
// It is for a database that has failed and cannot be closed. To the disk and the grid it is a crash.
// It returns only if ctx ends first, or if the program cannot be run.
func (n *Node) Restart(ctx context.Context, why error) error {
	n.Log.Error("starting again, because it cannot go on", "error", why)
	n.Listener.Close() // callers turn to another server at once
	select {
	case <-ctx.Done():
		return why
	case <-time.After(restartPause):
	}
	return fmt.Errorf("%w; repair the disk and start it again, which it could not do itself: %w", why, n.startAgain())
}

// StartAgain is the last step of Restart. It returns only if the program cannot be run.
func StartAgain() error {
	program, err := os.Executable()
	if err == nil {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		keepDeathSignal()
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	return err
}

// awaitRoom returns when dir's disk is not full. Other failures are left to those who can say more of them.
func awaitRoom(ctx context.Context, dir string, log *slog.Logger) error {
	const needed = 64 << 10 // for a database's small files
	probe := filepath.Join(dir, "room")
	for tries := 0; ; tries++ {
		err := os.WriteFile(probe, make([]byte, needed), 0o600)
		_ = os.Remove(probe) // the next start overwrites it
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return nil
		}
		if tries%60 == 0 {
			log.Error("the disk is full; waiting for room", "dir", dir)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(restartPause):
		}
	}
}

// awaitMount returns when no disk that the machine is to mount would hide dir. Other failures are left as by awaitRoom.
func awaitMount(ctx context.Context, dir string, log *slog.Logger) error {
	for tries := 0; ; tries++ {
		if err := folder.CheckMounted(dir); !errors.Is(err, folder.ErrUnmounted) {
			return nil
		} else if tries%60 == 0 {
			log.Error("waiting for the disk", "dir", dir, "error", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(restartPause):
		}
	}
}
