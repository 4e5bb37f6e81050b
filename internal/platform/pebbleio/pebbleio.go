// Package pebbleio is how the matchmakers' and the stores' Pebble databases learn of a failing disk, and say so.
package pebbleio

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// Logger is a pebble.Logger.
type Logger struct {
	To    *slog.Logger
	Fatal func(error) // must not return
}

// Infof implements pebble.Logger.
func (l Logger) Infof(format string, args ...any) { l.To.Debug(fmt.Sprintf(format, args...)) }

// Errorf implements pebble.Logger.
func (l Logger) Errorf(format string, args ...any) { l.To.Error(fmt.Sprintf(format, args...)) }

// Fatalf implements pebble.Logger.
func (l Logger) Fatalf(format string, args ...any) { l.Fatal(fmt.Errorf(format, args...)) }

// Retry returns a listener for background errors. Pebble repeats a failed flush or compaction
// at once and without end, so on a full disk it would take a core and flood the log.
func Retry(log *slog.Logger) func(error) {
	report := rate.Sometimes{Interval: 10 * time.Second}
	return func(err error) {
		report.Do(func() { log.Error("the database cannot flush or compact, and keeps trying", "error", err) })
		time.Sleep(10 * time.Millisecond) // no longer, since Pebble holds its lock meanwhile
	}
}

// Passing reports whether err is the system's, and of a kind that may be gone at the next try, as a full disk is.
func Passing(err error) bool {
	return errors.As(err, new(syscall.Errno)) && !errors.Is(err, os.ErrPermission)
}

// Shortage reports whether err is only for want of room, memory or descriptors, and so says nothing against the files.
func Shortage(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE}, errno)
}

// Strict returns fs with a table that is cut short or has a bad sector counting as corrupt.
// Pebble would only fail each read of it, and report nothing. If a folder cannot be synced,
// Pebble would panic where nobody can recover, so fatal is called, which must not return.
func Strict(fs vfs.FS, fatal func(error)) vfs.FS { return &strictFS{fs, fatal} }

type strictFS struct {
	vfs.FS
	fatal func(error)
}

func (fs *strictFS) OpenDir(name string) (vfs.File, error) {
	f, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return strictDir{f, fs.fatal}, nil
}

func (fs *strictFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	return table{f}, nil
}

func (fs *strictFS) Unwrap() vfs.FS { return fs.FS }

type strictDir struct {
	vfs.File
	fatal func(error)
}

func (f strictDir) Sync() error {
	if err := f.File.Sync(); err != nil {
		f.fatal(err)
	}
	return nil
}

type table struct{ vfs.File }

func (t table) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	if n < len(p) && (errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)) {
		err = fmt.Errorf("%w: read at %d: %w", pebble.ErrCorruption, offset, err)
	}
	return n, err
}
