package liveness

import (
	"context"
	"syscall"
	"time"
)

// Statfs returns an Unhung call that measures the file system of a folder. It asks the server of a remote one.
func Statfs(dir string, limit time.Duration) func(context.Context) (*syscall.Statfs_t, error) {
	return Unhung(limit, func() (*syscall.Statfs_t, error) {
		fs := new(syscall.Statfs_t)
		return fs, syscall.Statfs(dir, fs)
	})
}
