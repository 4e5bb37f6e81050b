package logtail

import (
	"context"
	"errors"
	"io"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
)

// piece is how much of a state is sealed at a time.
const piece = 256 << 10

// sendState returns the entry that the state reflects.
func (f *feeder) sendState(ctx context.Context) (base *api.TailPoint, err error) {
	err = f.Log.SendState(ctx, f.name, func(term, index uint64) (replica.Receiver, error) {
		self := f.office.self
		base = self.At(term, index)
		_, err := f.Log.Committed(self.Term) // or the state may be a later leader's
		return storeReceiver{f.rebases, f.sealer, &api.TailStanding{Leader: self, Committed: f.office.committed(index), Base: base}}, err
	})
	return base, err
}

// A storeReceiver takes one state to a store.
type storeReceiver struct {
	store  api.TailClient
	sealer sealer
	head   *api.TailStanding
}

func (r storeReceiver) Received(ctx context.Context) (int64, error) {
	has, err := r.store.Received(ctx, r.head)
	return int64(has.GetSkip()) * piece, err
}

func (r storeReceiver) Send(ctx context.Context, offset int64, state io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := r.store.Rebase(ctx)
	if err != nil {
		return err
	}
	pieces, plain := int(offset/piece), make([]byte, piece)
	for err = stream.Send(&api.TailPart{Standing: r.head, Skip: uint64(pieces)}); err == nil; {
		n, unread := io.ReadFull(state, plain)
		if errors.Is(unread, io.EOF) {
			err = stream.Send(&api.TailPart{End: true})
			break
		} else if unread != nil && !errors.Is(unread, io.ErrUnexpectedEOF) { // which is the last piece
			return unread
		}
		pieces++
		err = stream.Send(&api.TailPart{State: r.sealer.seal(plain[:n], r.head.Base, pieces)})
	}
	if err != nil && !errors.Is(err, io.EOF) { // which means that the answer says why
		return err
	}
	_, refusal := stream.CloseAndReceive()
	return errors.Join(refusal, err)
}
