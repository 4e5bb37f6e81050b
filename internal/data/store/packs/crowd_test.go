package packs

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"example.org/tess/internal/platform/diskturns"
	"example.org/tess/internal/platform/waittest"
)

func TestACrowdOfReadersWaitsOutsideTheKernel(t *testing.T) {
	turns := cap(diskturns.New())
	s := open(t, Config{Dir: t.TempDir()})
	id, err := put(s, "a", object(t, "a", 2*SmallObject))
	check(t, err)
	o, err := s.Find(id)
	path := s.packPath(o.pack)
	check(t, errors.Join(err, os.Remove(path), syscall.Mkfifo(path, 0o600))) // opening a pipe waits for its other end
	var readers sync.WaitGroup
	for range 3 * turns {
		readers.Go(func() {
			if r, err := s.Open(id); err != nil || r.Close() != nil {
				t.Error(err)
			}
		})
	}
	var all, inKernel int
	waittest.Until(t, "the crowd to arrive", func() bool {
		all, inKernel = waittest.Inside("(*Store).openPack")
		return all == 3*turns && inKernel >= turns
	})
	if inKernel > turns {
		t.Errorf("%d of %d readers hold a thread, and at most %d may", inKernel, all, turns)
	}
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	defer pipe.Close()
	readers.Wait()
}

func TestLargeUploadsTakeTurnsAtTheDisk(t *testing.T) {
	turns := cap(diskturns.New())
	var syncing atomic.Int64
	slow := make(chan struct{})
	s := open(t, Config{Dir: t.TempDir(), Sync: func(f *os.File) error {
		if strings.Contains(f.Name(), "/incoming/") {
			syncing.Add(1)
			<-slow
		}
		return nil
	}})
	p, crowd := object(t, "a", SmallObject+1), turns+8
	var writers sync.WaitGroup
	for i := range crowd {
		writers.Go(func() {
			if _, err := put(s, fmt.Sprint(i), p); err != nil {
				t.Error(err)
			}
		})
	}
	waittest.Until(t, "each upload to sync or to wait", func() bool {
		waiting, _ := waittest.Inside("diskturns.Turns.Hold")
		return int(syncing.Load()) >= turns && int(syncing.Load())+waiting == crowd
	})
	if n := int(syncing.Load()); n > turns {
		t.Errorf("%d uploads are at the disk, and at most %d may be", n, turns)
	}
	close(slow)
	writers.Wait()
}
