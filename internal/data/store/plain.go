package store

import (
	"encoding/base64"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

// filePath is for callers, such as curl, that know nothing of parcels or of which store has what.
// It sends no heartbeats, which some HTTP libraries take for the answer.
const filePath = "/v1/file"

func (s *server) spoolDir() string { return filepath.Join(s.Dir, "spool") }

// getFile returns one member, or with no name the manifest. It reads as its caller would, from any store.
func (s *server) getFile(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	stored, name := &api.Stored{Object: query.Get("object")}, query.Get("name")
	stored.ManifestHash, _ = base64.StdEncoding.DecodeString(query.Get("hash"))
	id := packs.ID{Key: stored.Object, Hash: parcel.HashFrom(stored.ManifestHash)}
	if id.Key == "" || id.Hash == (parcel.Hash{}) {
		fail(w, refuse(http.StatusBadRequest, "want ?object=OBJECT&hash=MANIFEST_HASH&name=FILE, with the hash as the API gives it, URL-encoded"))
		return
	}
	if err := allowed(r, id.Key, false); err != nil {
		fail(w, err)
		return
	}
	m, err := s.client.Manifest(r.Context(), auth.Bearer(r), stored)
	if err != nil || name == "" {
		reply(w, err, func() proto.Message { return m.Proto() })
		return
	}
	f, ok := m.File(name)
	if !ok {
		fail(w, refuse(http.StatusNotFound, "%s has no file %q", id.Key, name))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Length", strconv.FormatInt(f.Size, 10))
	stored.Size = m.FileBytes()
	if s.client.Stream(r.Context(), auth.Bearer(r), stored, name, w) != nil {
		panic(http.ErrAbortHandler) // the caller sees a body shorter than its length
	}
}

func reply(w http.ResponseWriter, err error, result func() proto.Message) {
	var text []byte
	if err == nil {
		text, err = protojson.Marshal(result())
	}
	if errors.Is(err, storeclient.ErrGone) {
		err = refuse(http.StatusGone, "%v", err)
	} else if errors.Is(err, storeclient.ErrUnreachable) {
		err = refuse(http.StatusServiceUnavailable, "%v", err)
	}
	if err != nil {
		fail(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(text)
}

// putFile stores the request's body as an object of one member.
func (s *server) putFile(w http.ResponseWriter, r *http.Request) {
	upload, err := s.storeBody(r, node.Unstalled(w, r, liveness.StuckAfter*s.patience()))
	reply(w, err, func() proto.Message { return upload })
}

func (s *server) storeBody(r *http.Request, body io.Reader) (*api.Upload, error) {
	object, name := r.URL.Query().Get("object"), r.URL.Query().Get("name")
	if object == "" || !fs.ValidPath(name) {
		return nil, refuse(http.StatusBadRequest, "want ?object=OBJECT&name=FILE")
	}
	if err := allowed(r, object, true); err != nil {
		return nil, err
	}
	// A manifest comes before its files, so the body has to be hashed first.
	spool, err := s.spool(r, body)
	defer os.Remove(spool)
	if err != nil {
		return nil, err
	}
	p, err := parcel.New([]parcel.Source{{Name: name, Open: func() (io.ReadCloser, error) { return os.Open(spool) }}}, nil)
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "%v", err)
	}
	stored, err := s.client.Put(r.Context(), auth.Bearer(r), object, p)
	return &api.Upload{Stored: stored, Manifest: p.Proto()}, err
}

func (s *server) spool(r *http.Request, body io.Reader) (string, error) {
	usage, err := s.own.Usage()
	if err != nil {
		return "", err
	}
	limit, excess := usage.Free/2, packs.ErrFull
	if most := auth.Caller(r.Context()).GetMaxBytes(); most > 0 && most <= limit {
		limit, excess = most, &liveness.Refusal{Status: http.StatusRequestEntityTooLarge, Message: "the file is past the limit of " + strconv.FormatInt(most, 10) + " bytes"}
	}
	if r.ContentLength > limit {
		return "", excess
	}
	f, err := os.CreateTemp(s.spoolDir(), "")
	if err != nil {
		return "", err
	}
	n, err := io.Copy(f, io.LimitReader(body, limit+1))
	if n > limit {
		err = excess
	}
	return f.Name(), errors.Join(err, f.Close())
}
