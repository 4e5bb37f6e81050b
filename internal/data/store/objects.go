package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

// arriving reads the manifest of an upload, and returns the rest of its body.
func (s *server) arriving(r *http.Request, beat *liveness.Heartbeat) (packs.ID, *parcel.Manifest, io.Reader, error) {
	id, err := requested(r, true)
	if err != nil {
		return id, nil, nil, err
	}
	body := beat.Watch(r.Body)
	m, err := parcel.ReadManifest(body, id.Hash)
	if err != nil {
		return id, nil, nil, err
	}
	if limit := auth.Caller(r.Context()).GetMaxBytes(); limit > 0 && m.FileBytes() > limit {
		return id, nil, nil, refuse(http.StatusRequestEntityTooLarge, "%d bytes are past the limit of %d", m.FileBytes(), limit)
	}
	if err := s.leaveToOthers(id, m.Size); err != nil {
		return id, nil, nil, err
	}
	return id, m, body, nil
}

func (s *server) keep(ctx context.Context, id packs.ID, m *parcel.Manifest, files io.Reader, mode packs.Mode) error {
	s.leaving.cancel(id)
	err := s.rationed(ownerOf(ctx), id, m.Size, func() error { return s.disk.Put(id.Key, m, files, mode) })
	if errors.Is(err, packs.ErrFull) && mode != packs.Sparing {
		s.refused.Store(&refusal{m.Size, time.Now()})
	} else if err == nil {
		s.refused.Store(nil)
		s.uploads.Inc()
		if s.draining() {
			s.backlog.add(entry{id: id, lack: secondCopy})
		}
		if s.Region != placement.Centre {
			s.guests.note(id, guest{})
		}
		s.uploadedBytes.Add(float64(m.Size))
	}
	return err
}

// upload sends an object on to the second store while this one is still receiving or syncing it.
func (s *server) upload(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	id, m, body, err := s.arriving(r, beat)
	if err != nil {
		return nil, err
	}
	surveys, holdings := s.surveys.Load(), s.holdings()
	defer s.recheck(r.Context(), id, surveys)
	defer s.uploading.begin(id)()
	keep := s.keepSmall
	if m.Size > packs.SmallObject {
		keep = s.keepLarge
	}
	receipt, err := keep(beat.Follow(r.Context()), id, m, body)
	if err != nil {
		return nil, err
	}
	// If a survey has begun, the receipt may be from a disk since lost, and the survey has not seen this object.
	if receipt == "" || s.surveys.Load() != surveys && !s.stillHeld(r.Context(), id, receipt) {
		return s.finish(r, beat)
	}
	return s.stored(beat.Follow(r.Context()), id, m, holdings, receipt)
}

// signer returns the store of a receipt that send has returned.
func (s *server) signer(receipt string) *api.Node {
	claims, _ := auth.Peek(receipt) // send has read it
	return s.Directory().Node(claims.GetName())
}

// stillHeld reports whether the store that gave a receipt has the object now.
func (s *server) stillHeld(ctx context.Context, id packs.ID, receipt string) bool {
	store := s.signer(receipt)
	answer, ok := s.ask(ctx, []*api.Node{store}, []packs.ID{id})[store.GetName()]
	return ok && answer.Has[0]
}

// hasAlready reports whether an earlier try of an upload got this far. Its lone copy has then been given to repair.
func (s *server) hasAlready(id packs.ID) bool {
	_, err := s.disk.Find(id)
	return err == nil
}

// keepSmall returns another store's receipt.
func (s *server) keepSmall(ctx context.Context, id packs.ID, m *parcel.Manifest, body io.Reader) (string, error) {
	data := append(make([]byte, 0, m.Size), m.Head()...)[:m.Size]
	files := data[len(m.Head()):]
	if _, err := io.ReadFull(body, files); err != nil {
		return "", err
	}
	kept, again := make(chan error, 1), s.hasAlready(id)
	go func() { kept <- s.keep(ctx, id, m, bytes.NewReader(files), packs.Once) }()
	receipt, copyErr := s.secondCopy(ctx, shipment{id: id, size: m.Size, mode: packs.Once, overtaken: again, open: func() (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(data)), nil
	}})
	if err := <-kept; err != nil {
		return "", err
	}
	if copyErr != nil {
		s.backlog.add(entry{id: id, lack: secondCopy, owner: ownerOf(ctx)})
	}
	return receipt, copyErr
}

// keepLarge passes the bytes on as they come. It returns another store's receipt, or "" if the store of first choice failed.
// If that one is late, the rest is taken without it, and a faster one is sent the object from the disk.
func (s *server) keepLarge(ctx context.Context, id packs.ID, m *parcel.Manifest, body io.Reader) (string, error) {
	peers := s.seconds(id.Key)
	if len(peers) == 0 || s.peers.Avoided(peers[0].GetAddress()) {
		return "", s.keep(ctx, id, m, body, packs.Once)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	passed, pass := io.Pipe()
	receipt, kept := make(chan string, 1), make(chan struct{})
	var opened atomic.Bool
	open := func() (io.ReadCloser, error) {
		if !opened.Swap(true) {
			return readCloser{io.MultiReader(bytes.NewReader(m.Head()), io.LimitReader(passed, m.FileBytes())), passed}, nil
		}
		_ = passed.Close() // cannot fail
		<-kept
		return s.opener(id, unpaced)()
	}
	c := shipment{id: id, size: m.Size, mode: packs.Once, open: open, overtaken: s.hasAlready(id)}
	go func() {
		defer passed.Close()
		text, _ := s.send(ctx, c, peers[0], placement.Elsewhere(peers[1:], s.self())) // finish tries again
		receipt <- text
	}()
	tee := &optionalWriter{w: pass}
	err := s.keep(ctx, id, m, io.TeeReader(body, tee), packs.Once)
	if tee.offered < m.FileBytes() {
		cancel() // first, so that the other store is not blamed
	}
	close(kept)
	_ = pass.Close() // cannot fail
	return <-receipt, err
}

// An optionalWriter hides the failure of w.
type optionalWriter struct {
	w       io.Writer
	offered int64
}

func (o *optionalWriter) Write(p []byte) (int, error) {
	_, _ = o.w.Write(p)
	o.offered += int64(len(p))
	return len(p), nil
}

type readCloser struct {
	io.Reader
	io.Closer
}

// finish makes the second copy of an object that is already here.
func (s *server) finish(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	id, err := requested(r, true)
	if err != nil {
		return nil, err
	}
	holdings := s.holdings()
	m, err := s.manifest(id)
	if errors.Is(err, packs.ErrUnreadable) {
		return nil, packs.ErrNotFound // so that it is sent again
	} else if err != nil {
		return nil, err
	}
	receipt, err := s.secondCopy(beat.Follow(r.Context()), shipment{id: id, size: m.Size, mode: packs.Once, open: s.opener(id, beat.Watch), overtaken: true})
	if err != nil {
		s.backlog.add(entry{id: id, lack: secondCopy, owner: ownerOf(r.Context())})
		return nil, err
	}
	return s.stored(beat.Follow(r.Context()), id, m, holdings, receipt)
}

func (s *server) manifest(id packs.ID) (*parcel.Manifest, error) {
	object, err := s.disk.Open(id)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	m, err := parcel.ReadManifest(object, id.Hash)
	if err != nil {
		return nil, s.verifyAfter(id, err)
	}
	return m, nil
}

// verifyAfter verifies an object that has just caused err. The result never blames the caller's bytes.
func (s *server) verifyAfter(id packs.ID, err error) error {
	if checkErr := s.disk.Check(id, unpaced); checkErr != nil {
		return checkErr
	}
	return errors.New(err.Error())
}

func unpaced(r io.Reader) io.Reader { return r }

func describe(id packs.ID, m *parcel.Manifest) *api.Stored {
	return &api.Stored{Object: id.Key, ManifestHash: id.Hash[:], Size: m.FileBytes()}
}

func (s *server) receipt(id packs.ID, m *parcel.Manifest, holdings string) string {
	stored := describe(id, m)
	stored.ListBytes = int64(len(m.Head()))
	return s.Keys.ReceiptUnder(holdings, s.Name, stored)
}

// stored answers an upload that this store has synced.
func (s *server) stored(ctx context.Context, id packs.ID, m *parcel.Manifest, holdings, otherReceipt string) ([]byte, error) {
	s.backlog.disown(id)
	s.relyOnReceipt(id, otherReceipt) // again, since it may have come before the copy here was made
	s.completeCopies(ctx, id, m.Size, []*api.Node{s.self(), s.signer(otherReceipt)})
	stored := describe(id, m)
	stored.Receipts = []string{s.receipt(id, m, holdings), otherReceipt}
	return proto.Marshal(stored)
}

func (s *server) download(w http.ResponseWriter, r *http.Request) {
	id, err := requested(r, false)
	if err != nil {
		fail(w, err)
		return
	}
	object, err := shelf{s}.open(r.Context(), id, func() func() { return liveness.Beat(w, s.patience()).Stop })
	if err != nil {
		fail(w, err)
		return
	}
	defer object.Close()
	object.ServeHTTP(w, r)
}

func (s *server) suspect(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	id, err := requested(r, false)
	if err != nil {
		return nil, err
	}
	return nil, s.disk.Check(id, beat.Watch)
}
