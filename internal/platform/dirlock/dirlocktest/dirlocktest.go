// Package dirlocktest plays a file system that several machines share.
package dirlocktest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/waittest"
)

// AsShared shows dir as one more machine would see it on a shared file system whose locks reach no other.
func AsShared(t *testing.T, dir string) string {
	at := t.TempDir()
	server := exec.Command("bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0,auto_unmount", dir, at)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := server.Start(); err != nil {
		t.Skip("needs bindfs:", err)
	}
	ended, end := context.WithCancel(context.Background())
	go func() { _ = server.Wait(); end() }()
	t.Cleanup(func() { _ = server.Process.Signal(syscall.SIGTERM); <-ended.Done() })
	waittest.Until(t, "the mount", func() bool { return ended.Err() != nil || !dirlock.Local(at) })
	if ended.Err() != nil {
		t.Skip("needs FUSE")
	}
	return at
}

// TakeOver removes the mark in the folder that matches a pattern, as a process does that takes the holder for dead.
func TakeOver(t *testing.T, pattern string) {
	waittest.Until(t, "the holder's mark is removed", func() bool {
		marks, _ := filepath.Glob(pattern + "/lock.holder/*")
		return len(marks) == 1 && os.Remove(marks[0]) == nil
	})
}
