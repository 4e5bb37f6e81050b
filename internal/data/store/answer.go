package store

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/pulse"
	"example.org/tess/internal/data/store/shelf"
)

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
