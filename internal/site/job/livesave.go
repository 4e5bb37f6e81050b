package job

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/workdir"
)

// liveSaves takes the saves of a program that goes on running: on a signal it
// writes its state to a new file and renames that to the checkpoint's path.
type liveSaves struct {
	a      *Attempt
	record record
	work   workdir.Dir
	name   string
	signal syscall.Signal
	// last is the file last seen at the path. While it is open no other can get its inode.
	last     *os.File
	lastInfo fs.FileInfo
	// doubted is a new file that waits to be taken until cleared says that the reads before it were sound.
	doubted fs.FileInfo
	cleared func() (bool, error)
}

// openLiveSaves returns nil for a program that exits to save. The sandbox must be populated.
func (a *Attempt) openLiveSaves(record record) (*liveSaves, error) {
	program := a.b.GetProgram()
	if program.GetSaveSignal() == "" {
		return nil, nil
	}
	l := &liveSaves{a: a, record: record, name: path.Clean(program.GetCheckpoint()), signal: unix.SignalNum("SIG" + program.GetSaveSignal())}
	if l.signal == 0 {
		return nil, fault.Blame("--save-signal %s names no signal", program.GetSaveSignal())
	}
	var err error
	if l.work, err = a.box.OpenWork(); err != nil {
		return nil, err
	}
	return l, nil
}

// forget passes over what is at the path now, which is older than the request to save that follows.
func (l *liveSaves) forget() {
	l.last.Close()
	l.last, l.lastInfo = l.open()
}

// open returns what is at the path, if anything that can be read.
func (l *liveSaves) open() (*os.File, fs.FileInfo) {
	f, err := l.work.OpenFile(l.name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a named pipe must not block
	if err != nil {
		return nil, nil
	}
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return nil, nil
	}
	return f, info
}

// isNew reports whether what open has returned is a finished file that was not there before.
func (l *liveSaves) isNew(f *os.File, info fs.FileInfo) bool {
	return f != nil && (l.last == nil || !os.SameFile(info, l.lastInfo)) && !beingWritten(f)
}

// came reports whether the program has replaced its state.
func (l *liveSaves) came() bool {
	f, info := l.open()
	defer f.Close()
	return l.isNew(f, info)
}

// take saves the state if the program has replaced it. ctx ends when the run can no longer be trusted.
func (l *liveSaves) take(ctx context.Context, position time.Duration) (taken bool, err error) {
	f, info := l.open()
	if f == nil {
		return false, nil
	}
	defer func() { f.Close() }()
	if !info.Mode().IsRegular() {
		return false, fault.Blame("with --save-signal the checkpoint must be one file, and %s is not", l.name)
	}
	if !l.isNew(f, info) {
		return false, nil
	}
	if l.doubted == nil || !os.SameFile(info, l.doubted) || !info.ModTime().Equal(l.doubted.ModTime()) {
		l.doubted, l.cleared = info, l.a.inputs.Doubts()
	}
	if cleared, err := l.cleared(); !cleared {
		return false, err
	}
	if err := l.a.spool.CheckSize(info.Size()); err != nil {
		return false, err
	}
	state, err := l.a.spool.Copy(l.name, f, info)
	if after, statErr := f.Stat(); statErr != nil || after.Size() != info.Size() || !after.ModTime().Equal(info.ModTime()) || ctx.Err() != nil {
		l.a.spool.Drop([]outputs.File{state})
		return false, statErr
	}
	l.a.startProbation()
	if err := cmp.Or(err, l.record.check(false)); err != nil {
		return false, err
	}
	state.Shape, l.doubted = outputs.ShapeOf(info), nil
	f, l.last, l.lastInfo = l.last, f, info
	l.a.box.Flush() // a resumed program will not print again what came before the rename
	l.a.advance([]outputs.File{state}, position, false)
	return true, nil
}

// beingWritten reports whether some process has f open for writing, which the
// kernel tells by refusing a lease. It guards against a program that forgets to rename.
func beingWritten(f *os.File) bool {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing f would do it too
	}
	return errors.Is(err, unix.EAGAIN)
}

func (l *liveSaves) close() {
	if l != nil {
		l.last.Close()
		l.work.Close()
	}
}
