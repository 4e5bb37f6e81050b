package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/pulse"
	"example.org/tess/internal/data/store/shelf"
	"example.org/tess/internal/data/storeclient"
)

// copyPath takes a parcel from another store, and answers with a receipt.
const copyPath = "/v1/copy"

func refuse(status int, format string, args ...any) error {
	return &pulse.Refusal{Status: status, Message: fmt.Sprintf(format, args...)}
}

func fail(w http.ResponseWriter, err error) {
	status := pulse.Status(err)
	switch {
	case status != 0:
	case errors.Is(err, shelf.ErrBuried):
		status = http.StatusGone
	case errors.Is(err, shelf.ErrNotFound):
		status = http.StatusNotFound
	case errors.Is(err, shelf.ErrExists):
		status = http.StatusConflict
	case errors.Is(err, shelf.ErrFull):
		status = http.StatusInsufficientStorage
	case errors.Is(err, parcel.ErrCorrupt):
		status = http.StatusUnprocessableEntity
	default:
		status = http.StatusServiceUnavailable
	}
	http.Error(w, err.Error(), status)
}

// answer sends heartbeats while h works, and then its result.
func (s *server) answer(h func(*http.Request, *pulse.Heart) ([]byte, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		heart := pulse.Beat(w, s.patience())
		defer heart.Stop()
		body, err := h(r, heart)
		heart.Stop()
		if err != nil {
			fail(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(body) // a caller that has gone will ask again
	})
}

// requested returns the object that a request names, if its caller may read or write it.
func requested(r *http.Request, write bool) (shelf.ID, error) {
	query := r.URL.Query()
	id := shelf.ID{Key: query.Get("name")}
	if err := id.Hash.UnmarshalText([]byte(query.Get("hash"))); err != nil || id.Key == "" {
		return id, refuse(http.StatusBadRequest, "want ?name=OBJECT&hash=MANIFEST_HASH")
	}
	return id, allowed(r, id.Key, write)
}

func allowed(r *http.Request, object string, write bool) error {
	caller := auth.Caller(r.Context())
	readable := caller.GetReadPrefix() != "" && strings.HasPrefix(object, caller.GetReadPrefix())
	if caller.GetRole() == api.Role_ROLE_STORE || caller.GetWriteObject() == object || !write && readable {
		return nil
	}
	return refuse(http.StatusForbidden, "the capability is not for object %q", object)
}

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

// opener gives a parcel and its size, once for each store that it is sent to.
type opener func() (io.ReadCloser, int64, error)

func (s *server) opener(id shelf.ID, wrap func(io.Reader) io.Reader) opener {
	return func() (io.ReadCloser, int64, error) {
		object, err := s.shelf.Open(id)
		if err != nil {
			return nil, 0, err
		}
		return struct {
			io.Reader
			io.Closer
		}{wrap(object), object}, object.Size(), nil
	}
}

// partners lists the other stores for an object's second copy: those at other sites first, draining ones last.
func (s *server) partners(key string) []*api.Node {
	others := slices.DeleteFunc(storeclient.Order(s.Directory(), key), func(n *api.Node) bool { return n.GetName() == s.Name })
	rank := func(n *api.Node) int {
		switch {
		case n.GetDraining():
			return 2
		case s.sameSite(n):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(others, func(a, b *api.Node) int { return rank(a) - rank(b) })
	return others
}

// sameSite takes stores with no stated site to be apart.
func (s *server) sameSite(n *api.Node) bool { return s.Site != "" && n.GetSite() == s.Site }

// secondCopy returns another store's receipt.
func (s *server) secondCopy(ctx context.Context, id shelf.ID, open opener) (string, error) {
	partners := s.partners(id.Key)
	apart := len(partners) > 0 && !s.sameSite(partners[0])
	failures, status := []string{"no other store took a copy"}, http.StatusServiceUnavailable
	for _, peer := range s.peers.Prefer(partners, s.patience()) {
		receipt, err := s.send(ctx, peer, id, shelf.Once, open)
		if err == nil {
			if apart && s.sameSite(peer) {
				s.lonely.add(id)
			}
			return receipt, nil
		}
		if code := pulse.Status(err); code == http.StatusConflict || code == http.StatusGone {
			return "", err
		} else if code == http.StatusInsufficientStorage {
			status = code
		}
		failures = append(failures, peer.GetName()+": "+err.Error())
	}
	s.lonely.add(id)
	return "", refuse(status, "%s", strings.Join(failures, "; "))
}

func (s *server) send(ctx context.Context, peer *api.Node, id shelf.ID, mode shelf.Mode, open opener) (string, error) {
	body, size, err := open()
	if err != nil {
		return "", err
	}
	path := copyPath + storeclient.Query(id.Key, id.Hash)
	if mode == shelf.Beside {
		path += "&repair=1"
	}
	receipt, err := s.peers.Fetch(ctx, pulse.Request{Method: http.MethodPut, Address: peer.GetAddress(), Path: path,
		Token: s.Token(auth.Store), Body: body, Size: size}, s.patience())
	switch pulse.Status(err) {
	case http.StatusInsufficientStorage:
		s.peers.Shun(peer.GetAddress(), 4*s.patience())
	case http.StatusUnprocessableEntity:
		err = s.doubt(id, err)
	}
	if err != nil {
		return "", err
	}
	// An address can pass to another store, even this one, before the directory says so.
	if claims, err := auth.Peek(string(receipt)); err != nil || claims.GetName() != peer.GetName() {
		return "", fmt.Errorf("the server at %s is not %s", peer.GetAddress(), peer.GetName())
	}
	return string(receipt), nil
}

func (s *server) acceptCopy(r *http.Request, heart *pulse.Heart) ([]byte, error) {
	id, m, body, err := arriving(r, heart)
	if err != nil {
		return nil, err
	}
	mode := shelf.Once
	if r.URL.Query().Has("repair") {
		mode = shelf.Beside
	}
	if err := s.keep(id, m, body, mode); err != nil {
		return nil, err
	}
	return []byte(s.Keys.Receipt(s.Name, describe(id, m))), nil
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
