package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/courier"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/liveness"
)

// shelf is all that a store can read: its own objects, and those that the stores have left to a destination.
type shelf struct{ s *server }

func (h shelf) Open(ctx context.Context, id packs.ID) (courier.Object, error) {
	return h.open(ctx, id, func() func() { return func() {} })
}

// open calls waits when it turns to a destination.
func (h shelf) open(ctx context.Context, id packs.ID, waits func() (done func())) (courier.Object, error) {
	own, err := h.s.disk.Open(id)
	if err == nil {
		return courier.Object{SectionReader: own.SectionReader, Closer: own}, nil
	}
	if dead, _ := h.s.disk.Deleted(id.Key); !dead {
		return courier.Object{}, err
	}
	defer waits()()
	_, object, err := h.s.courier.Recall(ctx, id.Key)
	if errors.Is(err, courier.ErrNowhere) {
		err = packs.ErrDeleted
	} else if errors.Is(err, courier.ErrMissing) {
		err = fmt.Errorf("%w: %w", packs.ErrDeleted, err)
	}
	return object, err
}

func (h shelf) Suspect(id packs.ID) { _ = h.s.disk.Check(id, unpaced) } // which drops a bad copy

// sendRecalled is sendMember for a file whose object has a tombstone. One that is at no destination is packs.ErrNotFound.
func (h shelf) sendRecalled(ctx context.Context, file *api.File, req content.Request, out *content.Sender) (err error) {
	defer func() {
		if errors.Is(err, courier.ErrNowhere) {
			err = packs.ErrNotFound
		} else if errors.Is(err, courier.ErrMissing) {
			err = fmt.Errorf("%w: %w", err, content.ErrUnavailable)
		}
	}()
	m, err := h.s.recalls.await(ctx, string(file.Digest())+string(file.GetHash()), h.s.patience(), req, out, func(ctx context.Context, moved func()) (member, error) {
		return h.recallMember(ctx, file, req.MayDelay, moved)
	})
	if err != nil {
		return err
	}
	_, object, err := h.s.courier.Recall(ctx, file.GetObject())
	if err != nil {
		return err
	}
	defer object.Close()
	offset, length := req.Range(m.tree)
	return out.Send(m.tree, io.NewSectionReader(object, m.offset+offset, length))
}

// recallMember finds a file at its destination, and reads it through if its tree is not known. Otherwise, with probe, it waits for one byte.
func (h shelf) recallMember(ctx context.Context, file *api.File, probe bool, moved func()) (member, error) {
	manifest, object, err := h.s.courier.Recall(ctx, file.GetObject())
	if err != nil {
		return member{}, err
	}
	defer object.Close()
	f, ok := manifest.File(file.GetPath())
	if !ok || f.Hash != parcel.HashFrom(file.GetHash()) {
		return member{}, packs.ErrNotFound
	}
	m, err := h.s.trees.get("recalled "+string(file.Digest()), func() (member, error) {
		probe = false
		tree, err := content.BuildTree(io.TeeReader(io.NewSectionReader(object, f.Offset, f.Size), liveness.Progress(moved)), f.Size)
		if err == nil && tree.Hash != content.Hash(f.Hash) {
			err = content.ErrCorrupt
		}
		return member{offset: f.Offset, tree: tree}, err
	})
	if err == nil && probe && f.Size > 0 {
		_, err = object.ReadAt(make([]byte, 1), f.Offset+f.Size-1)
	}
	return m, err
}
