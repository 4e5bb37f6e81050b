package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/api"
)

func TestDamageDuringADownloadIsSeen(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	_, err := Download(path, func(w io.Writer) error {
		_, first := io.WriteString(w, "one")
		harm := overwrite(path)
		_, second := io.WriteString(w, "two")
		return errors.Join(first, harm, second)
	})
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestAFetchOutlivesTheJobThatBeganIt(t *testing.T) {
	s, entry, rest := emptyStore(t, 0), &api.File{Id: 1, Size: 4}, make(chan struct{})
	begun := make(chan struct{})
	first, _ := s.hold(s.wishInput(entry, nil, func(ctx context.Context, w io.Writer, _, _ int64) error {
		close(begun)
		<-rest
		_, _ = io.WriteString(w, "data")
		return ctx.Err()
	}))
	second, _ := s.hold(s.wishInput(entry, nil, nil))
	Items{first}.Release()
	<-begun
	waiting := s.backlog.Load()
	close(rest)
	<-second.done
	if data, _ := os.ReadFile(second.Path); second.err != nil || string(data) != "data" || waiting != 4 || s.backlog.Load() != 0 {
		t.Errorf("got %q, %v, with a backlog of %d and then %d", data, second.err, waiting, s.backlog.Load())
	}
}

func TestACopyFromALostHistoryIsNotTakenForTheRestoredFile(t *testing.T) {
	for _, restored := range []*api.File{{Id: 1, Size: 3, Restore: 7}, {Id: 1, Size: 3, Hash: []byte{1}}} {
		lost, files := &api.File{Id: 1, Size: 3}, emptyStore(t, 100)
		for i, entry := range []*api.File{lost, restored, restored} {
			f, fetches := files.hold(files.wishInput(entry, nil, func(_ context.Context, w io.Writer, _, _ int64) error {
				_, err := io.WriteString(w, "abc")
				return err
			}))
			t.Cleanup(Items{f}.Release)
			if fetches != (i < 2) {
				t.Errorf("job %d, with %v, fetches: %v", i, entry, fetches)
			}
		}
		if keyOf(&api.Input{File: lost}, Use{}) == keyOf(&api.Input{File: restored}, Use{}) {
			t.Errorf("as software, %v is taken for %v", lost, restored)
		}
	}
}

func TestALargeFileArrivesWholeOrNotAtAll(t *testing.T) {
	data, path := make([]byte, 2*rangeSize+5), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	broken := errors.New("broken")
	failure := broken
	fill := func(_ context.Context, w io.Writer, offset, length int64) error {
		_, err := w.Write(data[offset : offset+length])
		if offset+length == int64(len(data)) {
			return errors.Join(err, failure)
		}
		return err
	}
	if _, err := downloadRanges(t.Context(), path+"-broken", int64(len(data)), fill); !errors.Is(err, broken) {
		t.Errorf("a broken fetch gives %v", err)
	}
	failure = nil
	s, err := downloadRanges(t.Context(), path, int64(len(data)), fill)
	must(t, errors.Join(err, Intact(s)))
	if got, _ := os.ReadFile(path); !bytes.Equal(got, data) {
		t.Error("the bytes differ")
	}
	must(t, overwrite(path))
	if !errors.Is(Intact(s), ErrDamaged) {
		t.Error("a later write goes unseen")
	}
}

func emptyStore(t *testing.T, disk int64) *Store {
	s, err := New(t.TempDir(), 0, disk, 0)
	must(t, err)
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func overwrite(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteString("?")
	return errors.Join(err, f.Close())
}

// rot changes a file's bytes and keeps its size and date.
func rot(path string) error {
	was, err := os.Stat(path)
	if err != nil {
		return err
	}
	return cmp.Or(overwrite(path), os.Chtimes(path, was.ModTime(), was.ModTime()))
}
