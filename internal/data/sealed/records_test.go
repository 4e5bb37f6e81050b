package sealed

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// sealAll returns the records of a file, with proofs got by fetching it as from an origin.
func sealAll(t *testing.T, data []byte) (file content.File, key Key, records [][]byte) {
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
	key = FileKey([]byte("secret"), tree.File)
	fetch := content.Fetch{Address: origin.Listener.Addr().String(), File: tree.File, Count: content.Blocks(tree.Size), Patience: time.Minute}
	if err := fetch.Do(t.Context(), origin.Client(), func(_ content.File, b content.Block) error {
		records = append(records, key.Cipher().Seal(nil, b))
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return tree.File, key, records
}

// However a long reply ends, exactly the blocks before the fault are delivered, and the next request works.
func TestLongReplyEndsAsAShortOneWould(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), coresPerReply)))
	data := make([]byte, (longReply+2)*content.BlockSize+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	file, key, records := sealAll(t, data)
	errFull := errors.New("the reader's disk is full")
	var serve atomic.Pointer[func(context.Context, *Reply) error]
	f := startWith(t, func(ctx context.Context, req *api.ReadRequest, reply *Reply) error {
		reply.Begin(file, key, 0)
		if req.GetCount() == 1 {
			return reply.Send(records[0])
		}
		return (*serve.Load())(ctx, reply)
	})
	for _, at := range []int{0, 1, batchBlocks, batches*batchBlocks + 2, len(records) - 1} {
		for want, rest := range map[error]func(context.Context, *Reply) error{
			nil: func(_ context.Context, reply *Reply) error { return reply.Send(slices.Concat(records[at:]...)) },
			errFull: func(ctx context.Context, reply *Reply) error {
				_ = reply.Send(slices.Concat(records[at:min(at+batchBlocks, len(records))]...))
				<-reply.Waiting(ctx).Done()
				return nil
			},
			content.ErrUnavailable: func(context.Context, *Reply) error { return content.ErrUnavailable },
			content.ErrCorrupt: func(_ context.Context, reply *Reply) error {
				damaged := slices.Concat(records[at:]...)
				damaged[10] ^= 1
				return reply.Send(damaged)
			},
		} {
			serve.Store(new(func(ctx context.Context, reply *Reply) error {
				_ = reply.Send(slices.Concat(records[:at]...))
				return rest(ctx, reply)
			}))
			f.wire.locked(func() { f.wire.sent = f.wire.sent[:0] })
			var got []byte
			fetch := Fetch{Address: f.node.Address, Request: &api.ReadRequest{Count: int64(len(records))}, File: file, Patience: time.Minute}
			err := f.client.Do(t.Context(), fetch, func(_ content.File, b content.Block) error {
				if errors.Is(want, errFull) && b.Index == int64(at) {
					return errFull
				}
				got = append(got, b.Data...)
				return nil
			})
			wantData := data[:at*content.BlockSize]
			if want == nil {
				wantData = data
			}
			if !errors.Is(err, want) || !bytes.Equal(got, wantData) {
				t.Errorf("%v at block %d: got %v after %d bytes", want, at, err, len(got))
			}
			fetch.Request = &api.ReadRequest{Count: 1}
			if err := f.client.Do(t.Context(), fetch, func(content.File, content.Block) error { return nil }); err != nil {
				t.Errorf("after %v at block %d: %v", want, at, err)
			}
		}
	}
}

func TestOnlyAFewLongRepliesGetMoreCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var long LongReplies
	short, _ := long.Join(longReply - 1)
	first, _ := long.Join(longReply)
	alone := first()
	_, leave := long.Join(longReply)
	crowded := first()
	leave()
	if short() || !alone || crowded || !first() {
		t.Errorf("spare cores for a short reply %t, a long one %t, one of two %t, and that one afterwards %t", short(), alone, crowded, first())
	}
}
