package store

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/pulse"
	"example.org/tess/internal/data/store/shelf"
)

// arriving reads the manifest of an upload, and returns the rest of its body.
func arriving(r *http.Request, heart *pulse.Heart) (shelf.ID, *parcel.Manifest, io.Reader, error) {
	id, err := requested(r, true)
	if err != nil {
		return id, nil, nil, err
	}
	body := heart.Watch(r.Body)
	m, err := parcel.ReadManifest(body, id.Hash)
	if err != nil {
		return id, nil, nil, err
	}
	if limit := auth.Caller(r.Context()).GetMaxBytes(); limit > 0 && m.FileBytes() > limit {
		return id, nil, nil, refuse(http.StatusRequestEntityTooLarge, "%d bytes are past the limit of %d", m.FileBytes(), limit)
	}
	return id, m, body, nil
}

func (s *server) keep(id shelf.ID, m *parcel.Manifest, files io.Reader, mode shelf.Mode) error {
	err := s.shelf.Put(id.Key, m, files, mode)
	if errors.Is(err, shelf.ErrFull) {
		s.refused.Store(&refusal{m.Size, time.Now()})
	} else if err == nil {
		s.refused.Store(nil)
		s.uploads.Inc()
		if s.draining() {
			s.lonely.add(id)
		}
		s.uploadedBytes.Add(float64(m.Size))
	}
	return err
}

func (s *server) upload(r *http.Request, heart *pulse.Heart) ([]byte, error) {
	id, m, body, err := arriving(r, heart)
	if err != nil {
		return nil, err
	}
	surveys := s.surveys.Load()
	defer s.recheck(id, surveys)
	if m.Size > shelf.SmallObject {
		if err := s.keep(id, m, body, shelf.Once); err != nil {
			return nil, err
		}
		return s.finish(r, heart)
	}
	// A small object goes to the second store while this one syncs it.
	data := append(make([]byte, 0, m.Size), m.Head()...)[:m.Size]
	files := data[len(m.Head()):]
	if _, err := io.ReadFull(body, files); err != nil {
		return nil, err
	}
	kept := make(chan error, 1)
	go func() { kept <- s.keep(id, m, bytes.NewReader(files), shelf.Once) }()
	receipt, copyErr := s.secondCopy(r.Context(), id, func() (io.ReadCloser, int64, error) {
		return io.NopCloser(bytes.NewReader(data)), m.Size, nil
	})
	if err := <-kept; err != nil {
		return nil, err
	}
	if s.surveys.Load() != surveys { // the receipt may be from a disk since lost, and the survey has not seen this object
		return s.finish(r, heart)
	}
	return s.stored(id, m, receipt, copyErr)
}

// finish makes the second copy of an object that is already here.
func (s *server) finish(r *http.Request, heart *pulse.Heart) ([]byte, error) {
	id, err := requested(r, true)
	if err != nil {
		return nil, err
	}
	m, err := s.manifest(id)
	if err != nil {
		return nil, err
	}
	receipt, copyErr := s.secondCopy(r.Context(), id, s.opener(id, heart.Watch))
	return s.stored(id, m, receipt, copyErr)
}

func (s *server) manifest(id shelf.ID) (*parcel.Manifest, error) {
	object, err := s.shelf.Open(id)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	m, err := parcel.ReadManifest(object, id.Hash)
	if err != nil {
		return nil, s.doubt(id, err)
	}
	return m, nil
}

// doubt verifies an object that has just caused err. The result never blames the caller's bytes.
func (s *server) doubt(id shelf.ID, err error) error {
	if checkErr := s.shelf.Check(id, unpaced); checkErr != nil {
		return checkErr
	}
	return errors.New(err.Error())
}

func unpaced(r io.Reader) io.Reader { return r }

func describe(id shelf.ID, m *parcel.Manifest) *api.Stored {
	return &api.Stored{Object: id.Key, ManifestHash: id.Hash[:], Size: m.FileBytes()}
}

// stored answers an upload that this store has synced.
func (s *server) stored(id shelf.ID, m *parcel.Manifest, otherReceipt string, copyErr error) ([]byte, error) {
	if copyErr != nil {
		return nil, copyErr
	}
	stored := describe(id, m)
	stored.Receipts = []string{s.Keys.Receipt(s.Name, stored), otherReceipt}
	return proto.Marshal(stored)
}

func (s *server) download(w http.ResponseWriter, r *http.Request) {
	id, err := requested(r, false)
	if err != nil {
		fail(w, err)
		return
	}
	object, err := s.shelf.Open(id)
	if err != nil {
		if dead, _ := s.shelf.Dead(id.Key); dead {
			err = shelf.ErrBuried
		}
		fail(w, err)
		return
	}
	defer object.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", time.Time{}, object)
}

func (s *server) suspect(r *http.Request, heart *pulse.Heart) ([]byte, error) {
	id, err := requested(r, false)
	if err != nil {
		return nil, err
	}
	return nil, s.shelf.Check(id, heart.Watch)
}
