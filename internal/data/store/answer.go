package store

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/stripe"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

func refuse(status int, format string, args ...any) error {
	return &liveness.Refusal{Status: status, Message: fmt.Sprintf(format, args...)}
}

func fail(w http.ResponseWriter, err error) {
	status := liveness.Status(err)
	switch {
	case status != 0:
	case errors.Is(err, stripe.ErrBroken):
		panic(http.ErrAbortHandler) // the sender must see a break and not a refusal, since it resumes only after breaks
	case errors.Is(err, packs.ErrDeleted):
		status = http.StatusGone
	case errors.Is(err, packs.ErrNotFound):
		status = http.StatusNotFound
	case errors.Is(err, packs.ErrExists):
		status = http.StatusConflict
	case errors.Is(err, packs.ErrFull):
		status = http.StatusInsufficientStorage
	case errors.Is(err, parcel.ErrCorrupt):
		status = http.StatusUnprocessableEntity
	default:
		status = http.StatusServiceUnavailable
	}
	http.Error(w, err.Error(), status)
}

type handler func(*http.Request, *liveness.Heartbeat) ([]byte, error)

// answer sends heartbeats while h works, and then its result.
func (s *server) answer(h handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		beat := liveness.Beat(w, s.patience())
		defer beat.Stop()
		body, err := h(r, beat)
		beat.Stop()
		if err != nil {
			fail(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(body) // a caller that has gone will ask again
	})
}

// lanes serves the lanes of striped transfers. When there are many, it does not keep clients' connections
// afterwards: each pilot would leave two dozen, for an upload that is hours away.
func lanes(stripes *stripe.Server) http.Handler {
	const many = 16
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if auth.Caller(r.Context()).GetRole() != api.Role_ROLE_STORE && stripes.Transfers() > many {
			w.Header().Set("Connection", "close")
		}
		stripes.ServeHTTP(w, r)
	})
}

// requested returns the object that a request names, if its caller may read or write it.
func requested(r *http.Request, write bool) (packs.ID, error) {
	query := r.URL.Query()
	id := packs.ID{Key: query.Get("name")}
	if err := id.Hash.UnmarshalText([]byte(query.Get("hash"))); err != nil || id.Key == "" {
		return id, refuse(http.StatusBadRequest, "want ?name=OBJECT&hash=MANIFEST_HASH")
	}
	return id, allowed(r, id.Key, write)
}

func allowed(r *http.Request, object string, write bool) error {
	caller := auth.Caller(r.Context())
	readable := caller.GetReadPrefix() != "" && strings.HasPrefix(object, caller.GetReadPrefix())
	own := caller.GetWriteObject() == object || caller.GetStock() && strings.HasPrefix(object, caller.GetWriteObject())
	if caller.GetRole() == api.Role_ROLE_STORE || own || !write && readable {
		return nil
	}
	return refuse(http.StatusForbidden, "the capability is not for object %q", object)
}
