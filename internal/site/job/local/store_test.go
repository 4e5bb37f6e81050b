package local

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
)

// sourceFunc gives as many bytes as are asked for, unless it fails.
type sourceFunc func(*api.Input) error

func (f sourceFunc) Copy(_ context.Context, w io.Writer, in *api.Input, _, length int64) error {
	if err := f(in); err != nil {
		return err
	}
	_, err := w.Write(make([]byte, length))
	return err
}

func TestSoftwareStaysUpToTheLimitAndTheLastJobsBeyondIt(t *testing.T) {
	dir, fetched := t.TempDir(), ""
	s, err := New(dir, 25, 0, 0)
	must(t, err)
	source := sourceFunc(func(in *api.Input) error { fetched += in.GetFile().GetPath(); return nil })
	for _, c := range []struct {
		uses, fetches string
		kept          int
	}{{"a", "a", 1}, {"b", "b", 2}, {"a", "", 2}, {"c", "c", 2}, {"a", "", 2}, {"b", "b", 2}, {"def", "def", 3}, {"def", "", 3}, {"a", "a", 2}} {
		var held Items
		fetched = ""
		for _, name := range strings.Split(c.uses, "") {
			it, err := s.Bring(t.Context(), &api.Input{File: &api.File{Path: name, Size: 10}}, source, Use{})
			must(t, err)
			held = append(held, it)
		}
		held.Release()
		if kept, _ := os.ReadDir(dir); fetched != c.fetches || len(kept) != c.kept {
			t.Fatalf("a job with %s fetched %q, and %d are kept", c.uses, fetched, len(kept))
		}
	}
}

// A job's checks outlast it, and each lets go of some of its items (5580).
func TestTheLastJobsSoftwareStaysWhicheverCheckEndsLast(t *testing.T) {
	s, err := New(t.TempDir(), 5, 0, 0)
	must(t, err)
	fetched := ""
	source := sourceFunc(func(in *api.Input) error { fetched += in.GetFile().GetPath(); return nil })
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		var held Items
		for _, name := range []string{"a", "b"} {
			it, err := s.Bring(t.Context(), &api.Input{File: &api.File{Path: name, Size: 10}}, source, Use{})
			must(t, err)
			held = append(held, it)
		}
		if fetched != "ab" {
			t.Fatalf("the jobs before the order %v fetched %q", order, fetched)
		}
		ends := []func() error{func() error { held.Release(); return nil }, held[:1].CheckLater(), held[1:].CheckLater()}
		for _, i := range order {
			must(t, ends[i]())
		}
	}
}

// Each job has its own right to read, which may end with it.
func TestAJobFetchesSoftwareItselfIfTheFetchThatItWaitedForFails(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := New(dir, 100, 0, 0)
		must(t, err)
		in := &api.Input{File: &api.File{Path: "a", Size: 10}}
		first := make(chan error)
		go func() {
			_, err := s.Bring(t.Context(), in, sourceFunc(func(*api.Input) error { time.Sleep(time.Minute); return io.ErrClosedPipe }), Use{})
			first <- err
		}()
		synctest.Wait()
		_, err = s.Bring(t.Context(), in, sourceFunc(func(*api.Input) error { return nil }), Use{})
		if failure := <-first; err != nil || !errors.Is(failure, io.ErrClosedPipe) {
			t.Errorf("the first got %v, and the second %v", failure, err)
		}
	})
}

func TestAnUnusedInputExpires(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := New(dir, 0, 100, time.Minute)
		must(t, err)
		for _, c := range []struct {
			after   time.Duration
			fetches bool
		}{{0, true}, {50 * time.Second, false}, {50 * time.Second, false}, {70 * time.Second, true}} {
			time.Sleep(c.after)
			it, fetched, err := s.Input(t.Context(), &api.File{}, nil, func(context.Context, io.Writer, int64, int64) error { return nil })
			must(t, err)
			Items{it}.Release()
			if fetched != c.fetches {
				t.Errorf("after %v it was fetched: %v", c.after, fetched)
			}
		}
		s.Close()
	})
}
