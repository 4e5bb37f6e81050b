// Package sitetoken keeps a site's token good through a change of the grid's key.
//
// A renewed token is used only once it has been kept. A holder that cannot keep it goes on with the old key, which
// tells the leader that retiring that key would shut it out. The whole protocol is in package registry, in rotation.go.
package sitetoken

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/durable"
)

// Held is the token of a pilot, a factory or a gateway. It is safe for concurrent use.
type Held struct {
	invitation atomic.Pointer[api.Invitation]
	path       string // of its file, if it has one
	refusal    error  // why one without a file must not be renewed

	renewing sync.Mutex
	said     string // why the last renewal failed
}

// New holds an invitation that has no file. It is renewed in memory, unless there is a refusal.
func New(invitation *api.Invitation, refusal error) *Held {
	h := &Held{refusal: refusal}
	h.invitation.Store(invitation)
	return h
}

// Joined holds the invitation that was read from a value of --join.
func Joined(invitation *api.Invitation, join string) *Held {
	path, inFile := strings.CutPrefix(join, "@")
	if !inFile {
		return New(invitation, errors.New("it was not given as @FILE, so a new one could not be kept"))
	}
	h := New(invitation, nil)
	h.path = path
	return h
}

// outdated returns what the file has and a draft of its replacement, or no draft if there is nothing to bring up to that key.
func (h *Held) outdated(key uint32) (*api.Invitation, *durable.File, error) {
	if h.path == "" {
		return nil, nil, h.refusal
	}
	info, err := os.Stat(h.path)
	if err != nil || !info.Mode().IsRegular() { // nobody can read a pipe again
		return nil, nil, err
	}
	kept, err := auth.ReadInvitation("@" + h.path)
	if err != nil || auth.KeyID(kept.GetToken()) >= key {
		return nil, nil, err
	}
	was, _ := auth.Peek(kept.GetToken())
	if own, _ := auth.Peek(h.Token()); was.GetId() != own.GetId() {
		return nil, nil, fmt.Errorf("%s now has another token, of an old key", h.path)
	}
	path, err := filepath.EvalSymlinks(h.path)
	if err != nil {
		return nil, nil, err
	}
	draft, err := durable.Create(path, info.Mode().Perm())
	return kept, draft, err
}

// renew returns a token that has been kept. It asks for none that could not be, since the grid would list the token with the new key.
func (h *Held) renew(ctx context.Context, grid api.GridClient, key uint32) (string, error) {
	_, trial, err := h.outdated(key)
	if err != nil {
		return "", err
	} else if trial != nil {
		trial.Discard()
	}
	resp, err := grid.Renew(ctx, new(api.RenewRequest))
	if err != nil {
		return "", err
	}
	kept, draft, err := h.outdated(auth.KeyID(resp.GetToken())) // others may have written the file meanwhile
	if err != nil || draft == nil {
		return resp.GetToken(), err
	}
	defer draft.Discard()
	kept.Token = resp.GetToken()
	text, err := auth.FormatInvitation(kept)
	if err == nil {
		_, err = fmt.Fprintln(draft, text)
	}
	if err != nil {
		return "", err
	}
	return resp.GetToken(), draft.Commit()
}

// Invitation has the newest token. The caller must not change it.
func (h *Held) Invitation() *api.Invitation { return h.invitation.Load() }

// Token is the newest.
func (h *Held) Token() string { return h.Invitation().GetToken() }

// Follow renews the token if the grid signs with a later key, and reports whether it has done so. It logs why not, once.
func (h *Held) Follow(ctx context.Context, grid api.GridClient, newestKey uint32, log *slog.Logger) (renewed bool) {
	h.renewing.Lock()
	defer h.renewing.Unlock()
	if auth.KeyID(h.Token()) >= newestKey {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	token, err := h.renew(ctx, grid, newestKey)
	if err != nil {
		if cause := root(err).Error(); cause != h.said { // each try has another temporary file
			h.said = cause
			log.Warn("cannot renew the site's token, which stops working when its key is retired", "error", err)
		}
		return false
	}
	next := proto.CloneOf(h.Invitation())
	next.Token, h.said = token, ""
	h.invitation.Store(next)
	log.Info("renewed the site's token", "key", auth.KeyID(next.Token))
	return true
}

func root(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}
