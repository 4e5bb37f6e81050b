package local

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

const block = content.BlockSize

// A streaming is a store, and a file that jobs stream through it.
type streaming struct {
	*Store
	t                         testing.TB
	in                        *api.Input
	data                      []byte
	requests, fetched, spared atomic.Int64
}

func newStreaming(t testing.TB, dir string, size int, disk int64) *streaming {
	s, err := New(dir, 0, disk, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return &streaming{Store: s, t: t, data: data, in: &api.Input{File: &api.File{Id: 1, Path: "a", Size: int64(size), Hash: []byte("hash")}}}
}

func (s *streaming) fetch(_ context.Context, w io.Writer, _ *api.Input, offset, length int64) error {
	s.requests.Add(1)
	s.fetched.Add(length)
	for end := offset + length; offset < end; { // in whole blocks, as a cache sends them
		next := min(end, (offset/block+20)*block)
		if _, err := w.Write(s.data[offset:next]); err != nil {
			return err
		}
		offset = next
	}
	return nil
}

func (s *streaming) check(in *api.Input, keeps bool, offset, length int64) {
	var got bytes.Buffer
	r := Rereader{Store: s.Store, Keeps: keeps, Spared: func(n int64) { s.spared.Add(n) }}
	if err := r.Read(context.Background(), s.fetch, &got, in, offset, length); err != nil || !bytes.Equal(got.Bytes(), s.data[offset:offset+length]) {
		s.t.Errorf("the %d bytes from %d are wrong: %v", length, offset, err)
	}
}

// read demands that so many bytes of a range be fetched.
func (s *streaming) read(keeps bool, offset, length, fetches int64) {
	s.t.Helper()
	s.requests.Store(0)
	s.fetched.Store(0)
	s.spared.Store(0)
	s.check(s.in, keeps, offset, length)
	s.writing.Wait()
	if s.fetched.Load() != fetches || s.spared.Load() != length-fetches {
		s.t.Errorf("of %d bytes from %d, %d were fetched and %d spared; want %d fetched", length, offset, s.fetched.Load(), s.spared.Load(), fetches)
	}
}

func (s *streaming) files() []string {
	paths, _ := filepath.Glob(s.dir + "/[0-9]*")
	return paths
}

func TestOnlyWhatTheMachineLacksIsFetchedAndInOneRequest(t *testing.T) {
	s := newStreaming(t, t.TempDir(), 100*block+7, 1<<24)
	defer s.Close()
	s.read(false, 0, 4*block, 4*block)
	s.read(true, 0, 4*block, 4*block)
	s.read(false, 5, 3*block, 0)
	s.read(true, 10*block+1, 3*block, 3*block) // only two are whole
	s.read(false, 10*block, 4*block, 4*block)
	s.read(false, 11*block, 2*block, 0)
	s.read(true, 60*block, 40*block+7, 40*block+7)
	if s.read(false, 1, 100*block+6, 56*block); s.requests.Load() != 1 {
		t.Errorf("it made %d requests", s.requests.Load())
	}
}

func TestBlocksServeNoOtherEntryAndNoneWithoutAHash(t *testing.T) {
	s := newStreaming(t, t.TempDir(), 4*block, 1<<24)
	defer s.Close()
	s.read(true, 0, 4*block, 4*block)
	first := s.in
	for _, change := range []func(*api.File){
		func(f *api.File) { f.Id++ }, func(f *api.File) { f.Hash = []byte("other") }, func(f *api.File) { f.Path = "b" },
	} {
		s.in = proto.CloneOf(first)
		change(s.in.GetFile())
		s.read(false, 0, 4*block, 4*block)
	}
	s.in.File.Hash = nil
	s.read(true, 0, 4*block, 4*block)
	s.read(true, 0, 4*block, 4*block)
}

func TestDamagedBlocksAreFetchedAgain(t *testing.T) {
	const size = 40 * block
	put := func(path string, at int64, data []byte) {
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(t, err)
		defer f.Close()
		_, err = f.WriteAt(data, at)
		must(t, err)
	}
	for name, c := range map[string]struct {
		damage  func(path string, stored []byte)
		fetches int64
	}{
		"one bit": {func(path string, stored []byte) { put(path, 20*block, []byte{stored[20*block] ^ 1}) }, 24 * block},
		"a block and its sum in another's place": {func(path string, stored []byte) {
			put(path, block, stored[:block])
			put(path, size+4, stored[size:size+4])
		}, size},
		"zeros":     {func(path string, stored []byte) { put(path, 0, make([]byte, len(stored))) }, size},
		"cut short": {func(path string, _ []byte) { must(t, os.Truncate(path, size)) }, size},
		"gone":      {func(path string, _ []byte) { must(t, os.Remove(path)) }, size},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStreaming(t, t.TempDir(), size, 1<<24)
			defer s.Close()
			s.read(true, 0, size, size)
			stored, err := os.ReadFile(s.files()[0])
			must(t, err)
			c.damage(s.files()[0], stored)
			s.read(false, 0, size, c.fetches)
			s.read(false, 0, size, size)
		})
	}
}

func TestBlocksGiveUpTheirRoom(t *testing.T) {
	const size = 8 * block
	for name, squeeze := range map[string]func(*streaming){
		"to a job":       func(s *streaming) { s.Promise(1<<24 - size + 1) },
		"past the limit": func(s *streaming) { s.KeepAtMost(size - 1) },
		"to whoever fills the disk": func(s *streaming) {
			s.change(func() Items { s.leftFree = 1 << 62; return nil })
			time.Sleep(watchEvery)
			synctest.Wait()
		},
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			s := newStreaming(t, dir, size, 1<<24)
			defer s.Close()
			s.read(true, 0, size, size)
			s.Promise(1<<24 - size)
			s.Promise(size - 1<<24)
			s.read(false, 0, size, 0)
			if squeeze(s); len(s.files()) > 0 {
				t.Errorf("they do not give way %s", name)
			}
		})
	}
}

func TestReadersGetTheFileWhileItsBlocksComeAndGo(t *testing.T) {
	const size = 200*block + 99
	s := newStreaming(t, t.TempDir(), size, 150*block)
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 60 {
				offset := random.Int64N(size)
				s.check(s.in, random.IntN(2) == 0, offset, random.Int64N(min(size-offset, 30*block)+1))
			}
		})
	}
	readers.Wait()
	if s.Close(); s.spared.Load() == 0 || len(s.files()) > 0 || s.inputs.bytes != 0 || s.inputs.spare != 150*block {
		t.Errorf("%d bytes were spared; %d are charged, and %v are left", s.spared.Load(), s.inputs.bytes, s.files())
	}
}

// BenchmarkKeptBlocks has a column's runs of 64 KiB written, and read back.
func BenchmarkKeptBlocks(b *testing.B) {
	const size, run = 32 << 20, 4 * block
	for name, keeps := range map[string]bool{"keep": true, "reread": false} {
		b.Run(name, func(b *testing.B) {
			s := newStreaming(b, b.TempDir(), size, 1<<30)
			defer s.Close()
			if !keeps {
				s.read(true, 0, size, size)
			}
			r := Rereader{Store: s.Store, Keeps: keeps, Spared: func(int64) {}}
			b.SetBytes(size)
			for b.Loop() {
				for at := int64(0); at < size; at += run {
					_ = r.Read(b.Context(), s.fetch, io.Discard, s.in, at, run)
				}
				if s.writing.Wait(); keeps {
					s.Close()
				}
			}
		})
	}
}
