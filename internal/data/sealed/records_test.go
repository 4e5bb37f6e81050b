package sealed

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed/sealedtest"
)

// recordsOf returns the records of a file, with proofs got by fetching it as from an origin.
func recordsOf(t *testing.T, data []byte) (file content.File, records [][]byte) {
	tree, err := content.BuildTree(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	mux.Handle(content.Route, content.Handler(func(_ context.Context, _ content.Request, out *content.Sender) error {
		return out.Send(tree, bytes.NewReader(data))
	}))
	origin := httptest.NewTLSServer(mux)
	defer origin.Close()
	fetch := content.Fetch{Address: origin.Listener.Addr().String(), File: tree.File, Count: content.Blocks(tree.Size), Patience: time.Minute}
	if err := fetch.Do(t.Context(), origin.Client(), func(_ content.File, b content.Block) error {
		var r Records
		r.Add(tree.File, b)
		records = append(records, r.Bytes)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return tree.File, records
}

func joined(records [][]byte, first, end int) Records {
	return Records{First: int64(first), End: int64(end), Bytes: slices.Concat(records[first:end]...)}
}

// However a long reply ends, exactly the blocks before the fault are delivered, and the next request works.
func TestLongReplyEndsAsAShortOneWould(t *testing.T) {
	data := make([]byte, 130*content.BlockSize+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	file, records := recordsOf(t, data)
	errFull := errors.New("the reader's disk is full")
	var serve atomic.Pointer[func(context.Context, *Reply) error]
	f := startWith(t, func(ctx context.Context, req *api.ReadRequest, reply *Reply) error {
		reply.Begin(file, 0)
		if req.GetCount() == 1 {
			return reply.Send(joined(records, 0, 1))
		}
		return (*serve.Load())(ctx, reply)
	})
	for _, at := range []int{0, 1, content.BatchBlocks, 6*content.BatchBlocks + 2, len(records) - 1} {
		for want, rest := range map[error]func(context.Context, *Reply) error{
			nil: func(_ context.Context, reply *Reply) error { return reply.Send(joined(records, at, len(records))) },
			errFull: func(ctx context.Context, reply *Reply) error {
				_ = reply.Send(joined(records, at, at+1))
				<-reply.Waiting(ctx).Done()
				return nil
			},
			content.ErrUnavailable: func(context.Context, *Reply) error { return content.ErrUnavailable },
			content.ErrCorrupt: func(_ context.Context, reply *Reply) error {
				damaged := joined(records, at, len(records))
				damaged.Bytes[10] ^= 1
				return reply.Send(damaged)
			},
		} {
			serve.Store(new(func(ctx context.Context, reply *Reply) error {
				_ = reply.Send(joined(records, 0, at))
				return rest(ctx, reply)
			}))
			f.wire.locked(func() { f.wire.sent = f.wire.sent[:0] })
			var got []byte
			fetch := Fetch{Address: f.node.Address, Request: &api.ReadRequest{Count: int64(len(records))}, File: file, Patience: time.Minute}
			err := f.client.Do(t.Context(), fetch, func(batch Batch) error {
				return batch.Each(func(_ content.File, b content.Block) error {
					if errors.Is(want, errFull) && b.Index == int64(at) {
						return errFull
					}
					got = append(got, b.Data...)
					return nil
				})
			})
			wantData := data[:at*content.BlockSize]
			if want == nil {
				wantData = data
			}
			if !errors.Is(err, want) || !bytes.Equal(got, wantData) {
				t.Errorf("%v at block %d: got %v after %d bytes", want, at, err, len(got))
			}
			fetch.Request = &api.ReadRequest{Count: 1}
			if err := f.client.Do(t.Context(), fetch, func(Batch) error { return nil }); err != nil {
				t.Errorf("after %v at block %d: %v", want, at, err)
			}
		}
	}
}

func TestEveryRunOfAFileThatIsPartlyInWideRecords(t *testing.T) {
	data := make([]byte, 18*content.BlockSize+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	file, records := recordsOf(t, data)
	var wide []content.Wide
	var w content.Wide
	if err := joined(records, 0, len(records)).Blocks(&content.Verifier{File: file}, func(b content.Block) error {
		if w.Add(file.Size, b) {
			wide, w = append(wide, w), content.Wide{}
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	secret := []byte("secret")
	sealWide := func(key sealedtest.Key, first, end int64) (records []byte) {
		from, count := content.WideSpan(first, end-first)
		for _, w := range wide[from : from+count] {
			records = append(records, key.WideRecord(w)...)
		}
		return records
	}
	f := startWith(t, func(_ context.Context, req *api.ReadRequest, reply *Reply) (err error) {
		reply.Begin(file, 0)
		for i, part := range [][2]int64{{0, 4}, {4, 8}, {8, 12}, {12, 19}} {
			first, end := max(part[0], req.GetFirst()), min(part[1], req.GetFirst()+req.GetCount())
			switch {
			case first >= end:
			case i == 1 && end-first == content.WideBlocks: // as a cache of release 0.8 sends it
				err, reply.follows = errors.Join(err, reply.write(nil, sealWide(sealedtest.Key(reply.key), first, end))), false
			case i%2 == 1:
				read := append(new(Buffer)[:0], sealWide(sealedtest.FileKey(secret, file), first, end)...)
				err = errors.Join(err, reply.Send((&Stored{File: file, Secret: secret}).IntactWide(first, end, read)))
			default:
				err = errors.Join(err, reply.Send(joined(records, int(first), int(end))))
			}
		}
		return err
	})
	for first := range int64(len(records)) {
		for end := first + 1; end <= int64(len(records)); end++ {
			var got []byte
			fetch := Fetch{Address: f.node.Address, Request: &api.ReadRequest{First: first, Count: end - first}, File: file, Patience: time.Hour}
			err := f.client.Do(t.Context(), fetch, func(b Batch) error { got = append(got, b.Data...); return nil })
			if err != nil || !bytes.Equal(got, data[first*content.BlockSize:][:content.Bytes(file.Size, first, end)]) {
				t.Fatalf("blocks %d to %d: %d bytes, %v", first, end, len(got), err)
			}
			f.wire.locked(func() {
				if extra := len(f.wire.sent) - len(got); end > 1 && extra > 450+90*int(end-first) { // the first also shook hands
					t.Errorf("blocks %d to %d took %d bytes beside their own", first, end, extra)
				}
				f.wire.sent = f.wire.sent[:0]
			})
		}
	}
}
