package content

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lukechampine.com/blake3"

	"example.org/tess/internal/platform/liveness"
)

func sample(t testing.TB, size int) ([]byte, *Tree) {
	t.Helper()
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	tree, err := BuildTree(bytes.NewReader(data), int64(size))
	if err != nil {
		t.Fatal(err)
	}
	return data, tree
}

func blockOf(t testing.TB, data []byte, tree *Tree, i int64) Block {
	t.Helper()
	first, end := tree.cover(i, i+1)
	p := prover{Tree: tree}
	p.hash(first, data[first*BlockSize:][:Bytes(tree.Size, first, end)])
	proof, err := p.prove(i, ProofLen(tree.Size))
	if err != nil {
		t.Fatal(err)
	}
	return Block{i, proof, data[i*BlockSize:][:BlockLen(tree.Size, i)]}
}

func TestTreeProvesEveryBlockAndNothingElse(t *testing.T) {
	sizes := []int{0, 1, 1024, 1025, BlockSize - 1}
	for n := 1; n <= 34; n++ {
		sizes = append(sizes, n*BlockSize, n*BlockSize+1, n*BlockSize+10000)
	}
	for _, size := range sizes {
		data, built := sample(t, size)
		if built.Hash != blake3.Sum256(data) {
			t.Fatalf("size %d: root is not the BLAKE3 hash", size)
		}
		var stored bytes.Buffer
		if n, err := built.WriteTo(&stored); err != nil || n != TreeLen(built.Size) {
			t.Fatalf("size %d: wrote %d bytes: %v", size, n, err)
		}
		tree, err := OpenTree(bytes.NewReader(stored.Bytes()))
		if err != nil || tree.File != built.File {
			t.Fatalf("size %d: reopened as %v: %v", size, tree, err)
		}
		inOrder := Verifier{File: tree.File}
		for i := range Blocks(tree.Size) {
			b := blockOf(t, data, tree, i)
			// Each block is tried by itself, and as the next after all those before it.
			refused := func() bool {
				alone, next := Verifier{File: tree.File}, inOrder
				return errors.Is(alone.Verify(b), ErrCorrupt) && errors.Is(next.Verify(b), ErrCorrupt)
			}
			flips := []*byte{&b.Data[len(b.Data)-1]}
			for at := 0; at < len(b.Proof); at += hashSize {
				flips = append(flips, &b.Proof[at])
			}
			for _, p := range flips {
				*p ^= 1
				if !refused() {
					t.Fatalf("size %d: block %d passed with a flipped bit", size, i)
				}
				*p ^= 1
			}
			b.Index ^= 1
			if !refused() {
				t.Fatalf("size %d: block %d passed as its neighbour", size, i)
			}
			b.Index ^= 1
			if err := errors.Join((&Verifier{File: tree.File}).Verify(b), inOrder.Verify(b)); err != nil {
				t.Fatalf("size %d: %v", size, err)
			}
		}
	}
}

func TestBuildTreeRefusesShortFile(t *testing.T) {
	if _, err := BuildTree(bytes.NewReader(make([]byte, BlockSize)), BlockSize+1); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatal(err)
	}
}

// fetchFrom runs f against a server that answers with serve, and returns the bytes delivered.
func fetchFrom(t *testing.T, f Fetch, h http.Handler) ([]byte, error) {
	t.Helper()
	mux := http.NewServeMux()
	mux.Handle(Route, h)
	server := httptest.NewTLSServer(mux)
	defer server.Close()
	f.Address = server.Listener.Addr().String()
	var got []byte
	err := f.Do(t.Context(), server.Client(), func(_ File, b Block) error {
		got = append(got, b.Data...)
		return nil
	})
	return got, err
}

func serving(data []byte, tree *Tree) func(context.Context, Request, *Sender) error {
	return func(_ context.Context, r Request, s *Sender) error {
		offset, length := r.Range(tree)
		return s.Send(tree, io.NewSectionReader(bytes.NewReader(data), offset, length))
	}
}

func TestFetchEveryRun(t *testing.T) {
	for _, size := range []int{5, BlockSize + 5, 3 * BlockSize, 9*BlockSize + 5} {
		data, tree := sample(t, size)
		var sent atomic.Int64
		counting := Handler(func(ctx context.Context, r Request, s *Sender) error {
			s.Pace = func(bytes int) error { sent.Add(int64(bytes)); return nil }
			return serving(data, tree)(ctx, r, s)
		})
		for first := range Blocks(tree.Size) {
			for end := first + 1; end <= Blocks(tree.Size); end++ {
				want := data[first*BlockSize:][:Bytes(tree.Size, first, end)]
				got, err := fetchFrom(t, Fetch{File: File{Size: tree.Size}, First: first, Count: end - first, Patience: time.Minute}, counting)
				if sent := sent.Swap(0); err != nil || !bytes.Equal(got, want) || sent != int64(len(want)) {
					t.Fatalf("blocks %d to %d of %d bytes: %d bytes sent, %d delivered, %v", first, end, size, sent, len(got), err)
				}
			}
		}
	}
}

func TestFetchFailures(t *testing.T) {
	data, tree := sample(t, 4*WideSize)
	changed := slices.Clone(data)
	changed[2*WideSize] ^= 1
	other, otherTree := sample(t, 4*WideSize+1)
	for name, c := range map[string]struct {
		serve  func(context.Context, Request, *Sender) error
		want   error
		blocks int
	}{
		"file changed": {serving(changed, tree), ErrCorrupt, 2 * WideBlocks},
		"another file": {serving(other, otherTree), ErrCorrupt, 0},
		"missing":      {func(context.Context, Request, *Sender) error { return fmt.Errorf("x: %w", ErrUnavailable) }, ErrUnavailable, 0},
		"server lies": {func(_ context.Context, _ Request, s *Sender) error {
			return errors.Join(s.Begin(tree.File), s.Block(blockOf(t, data, tree, 0)), s.Block(Block{1, blockOf(t, data, tree, 1).Proof, data[:BlockSize]}))
		}, ErrCorrupt, 1},
		"ends early": {func(_ context.Context, _ Request, s *Sender) error { return s.Begin(tree.File) }, io.ErrUnexpectedEOF, 0},
	} {
		got, err := fetchFrom(t, Fetch{File: tree.File, Count: 4 * WideBlocks, Patience: time.Minute}, Handler(c.serve))
		if !errors.Is(err, c.want) || !bytes.Equal(got, data[:c.blocks*BlockSize]) {
			t.Errorf("%s: %d bytes, %v", name, len(got), err)
		}
	}
}

func TestWaitingServerIsNotSilent(t *testing.T) {
	data, tree := sample(t, 100)
	f := Fetch{File: tree.File, Count: 1, Patience: 500 * time.Millisecond}
	got, err := fetchFrom(t, f, Handler(func(ctx context.Context, r Request, s *Sender) error {
		time.Sleep(2 * f.Patience)
		return serving(data, tree)(ctx, r, s)
	}))
	if err != nil || !bytes.Equal(got, data) {
		t.Fatalf("slow server: %v", err)
	}
	_, err = fetchFrom(t, f, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	if !errors.Is(err, liveness.ErrSilent) || Permanent(err) {
		t.Fatalf("frozen server: %v", err)
	}
}

func TestRendezvous(t *testing.T) {
	weights := map[string]int64{"a": 1e9, "b": 1e9, "c": 2e9}
	describe := func(n string) (string, int64) { return n, weights[n] }
	owned := map[string]int{}
	for key := range uint64(20000) {
		order := Rendezvous(key, []string{"a", "b", "c"}, describe)
		owned[order[0]]++
		want := slices.DeleteFunc(order, func(n string) bool { return n == "b" })
		if got := Rendezvous(key, []string{"c", "a"}, describe); !slices.Equal(got, want) {
			t.Fatalf("key %d: without b the order is %v, want %v", key, got, want)
		}
	}
	for n, w := range weights {
		if want := int(w / 1e9 * 5000); owned[n] < want*95/100 || owned[n] > want*105/100 {
			t.Errorf("%s owns %d keys, want about %d", n, owned[n], want)
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	data, tree := sample(b, 256*BlockSize)
	block := blockOf(b, data, tree, 77)
	b.SetBytes(BlockSize)
	v := Verifier{File: tree.File}
	for b.Loop() {
		if err := v.Verify(block); err != nil {
			b.Fatal(err)
		}
	}
}

func TestPartsAndBlocksAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		size := 1 + random.Int64N(1<<random.IntN(28))
		mask, covered := random.Uint64()&random.Uint64(), map[int64]bool{}
		for rest := mask; rest != 0; {
			var first, count int64
			first, count, rest = FirstParts(size, rest)
			for i := range count {
				covered[first+i] = true
			}
		}
		for i := range Blocks(size) {
			if wanted := Parts(size, i*BlockSize, int64(BlockLen(size, i)))&mask != 0; wanted != covered[i] {
				t.Fatalf("size %d, mask %x: block %d wanted %t, covered %t", size, mask, i, wanted, covered[i])
			}
		}
	}
}

func TestTreesOfSeveralPagesAndOfRelease08ProveEveryRunAndShowAllDamage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{5, 2 * BlockSize, 4*BlockSize + 1, 128 * BlockSize, 128*BlockSize + 1, 517*BlockSize - 3} {
		data, built := sample(t, size)
		for _, stored := range [][]byte{storedOf(t, built), asRelease08Stored(data)} {
			tree, err := ReadTree(bytes.NewReader(stored), built.File)
			if err != nil {
				t.Fatalf("size %d: %v", size, err)
			}
			for range 4 {
				first := random.Int64N(Blocks(tree.Size))
				count := 1 + random.Int64N(Blocks(tree.Size)-first)
				got, err := fetchFrom(t, Fetch{File: built.File, First: first, Count: count, Patience: time.Minute}, Handler(serving(data, tree)))
				if err != nil || !bytes.Equal(got, data[first*BlockSize:][:Bytes(tree.Size, first, first+count)]) {
					t.Fatalf("size %d, %d blocks from %d: %v", size, count, first, err)
				}
			}
			for at := 0; at < int(tree.Len()); at += 1 + random.IntN(hashSize) {
				flipped := bytes.Clone(stored)
				flipped[at] ^= 1
				for _, damaged := range [][]byte{flipped, stored[:at]} {
					if _, err := ReadTree(bytes.NewReader(damaged), built.File); !errors.Is(err, ErrCorrupt) {
						t.Fatalf("size %d, damage at %d: %v", size, at, err)
					}
				}
			}
		}
	}
}

func storedOf(t *testing.T, tree *Tree) []byte {
	var stored bytes.Buffer
	if _, err := tree.WriteTo(&stored); err != nil {
		t.Fatal(err)
	}
	return stored.Bytes()
}

// asRelease08Stored has every level from the wide blocks up to the root.
func asRelease08Stored(data []byte) []byte {
	size, root := int64(len(data)), blake3.Sum256(data)
	stored := append(binary.BigEndian.AppendUint64([]byte("tesstre1"), uint64(size)), root[:]...)
	var nodes []byte
	for i := int64(0); i < Blocks(size); i += WideBlocks {
		nodes = append(nodes, new(hashWide(size, i, data[i*BlockSize:][:WideLen(size, i)]))[6][:]...)
	}
	for level := wideLevels; len(nodes) > hashSize; level++ {
		stored, nodes = append(stored, nodes...), appendParents(nil, nodes, size, level)
	}
	return append(stored, nodes...)
}

func TestAClientOfRelease08IsToldOfNoSteps(t *testing.T) {
	w := httptest.NewRecorder()
	mux := http.NewServeMux()
	mux.Handle(Route, Handler(func(_ context.Context, _ Request, s *Sender) error {
		s.Awaits(func() int64 { return time.Now().UnixNano() })
		time.Sleep(20 * minBeat)
		return nil
	}))
	mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, pathPrefix+"1?from=0&blocks=0&beat=1&delay=true", nil))
	if w.Code != http.StatusOK || bytes.IndexByte(w.Body.Bytes(), frameStep) >= 0 {
		t.Errorf("got %d %q", w.Code, w.Body)
	}
}
