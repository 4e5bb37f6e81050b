package disks

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
)

// Bug 8823.
func TestOnlyAGoodWriteEndsASeriesOfFailures(t *testing.T) {
	for _, someSucceed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, err := Open(Config{
				Disks: []Spec{{t.TempDir(), 1 << 30}}, Log: slog.New(slog.DiscardHandler),
				Claim: func(string) (func(), error) { return func() {}, nil }, Lease: func() time.Duration { return time.Minute },
			})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			f := s.File(1, content.File{Size: content.BlockSize})
			defer f.Close()
			var last error
			for range 20 {
				w, err := f.Place(0, 1, blockstore.Urgent)
				if err != nil {
					t.Fatal(err)
				}
				if err := w.Prepare(); err != nil {
					t.Fatal(err)
				}
				if someSucceed {
					_ = w.store(func() error { return nil })
				}
				last = w.store(func() error { return syscall.EIO })
				w.Close()
				time.Sleep(time.Second)
			}
			if fatal, _ := s.Problems(); errors.Is(last, ErrRefusing) == someSucceed || (len(fatal) > 0) == someSucceed {
				t.Errorf("some writes succeed: %t. The last gave %v, and the problems are %q", someSucceed, last, fatal)
			}
		})
	}
}
