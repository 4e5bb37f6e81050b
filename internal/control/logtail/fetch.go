package logtail

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/liveness"
)

// download calls use with a store's log as it arrives.
func download(ctx context.Context, store api.TailClient, key sealer, use func(*fetched) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stuck := liveness.Watch(cancel, liveness.Limit{After: time.Minute, Err: liveness.ErrSilent})
	defer stuck.Stop()
	stream, err := store.Fetch(ctx, new(api.TailRequest))
	if err != nil {
		return err
	}
	defer stream.Close()
	in := &fetched{sealer: key, next: func() (*api.TailPart, error) {
		stuck.Resume()
		defer stuck.Pause()
		if !stream.Receive() {
			return nil, cmp.Or(stuck.Err(), stream.Err(), io.ErrUnexpectedEOF)
		}
		return stream.Msg(), nil
	}}
	head, err := in.next()
	if err != nil {
		return err
	}
	in.standing = head.GetStanding()
	return use(in)
}

// fetched is a store's state, as a reader, and then its entries.
type fetched struct {
	sealer   sealer
	next     func() (*api.TailPart, error)
	standing *api.TailStanding

	pieces int
	piece  []byte
	ended  bool
}

func (f *fetched) Read(p []byte) (int, error) {
	for len(f.piece) == 0 {
		if f.ended {
			return 0, io.EOF
		}
		part, err := f.next()
		if f.ended = part.GetEnd(); err == nil && !f.ended {
			f.pieces++
			f.piece, err = f.sealer.open(part.State, f.standing.Base, f.pieces)
		}
		if err != nil {
			return 0, err
		}
	}
	n := copy(p, f.piece)
	f.piece = f.piece[n:]
	return n, nil
}

func (f *fetched) entries(yield func([]*replica.Entry, error) bool) {
	_, err := io.Copy(io.Discard, f) // the state's reader stops before its end is marked
	for index := f.standing.Base.GetIndex(); err == nil && index < f.standing.Last.GetIndex(); {
		var run []*replica.Entry
		if run, err = f.run(index); err == nil && !yield(run, nil) {
			return
		}
		index += uint64(len(run))
	}
	if err != nil {
		yield(nil, err)
	}
}

// run reads the next entries after an index.
func (f *fetched) run(index uint64) (run []*replica.Entry, err error) {
	part, err := f.next()
	if len(part.GetEntries()) == 0 {
		return nil, cmp.Or(err, errUnsealed)
	}
	for _, sealed := range part.Entries {
		index++
		plain, err := f.sealer.open(sealed.Sealed, f.standing.Base.At(sealed.Term, index), 0)
		e := new(replica.Entry)
		if err = cmp.Or(err, proto.Unmarshal(plain, e)); err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
		run = append(run, e)
	}
	return run, nil
}
