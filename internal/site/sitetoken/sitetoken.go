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
	keep       func(token string) error

	renewing sync.Mutex
	said     string // why the last renewal failed
}

// New holds an invitation whose renewed tokens must pass keep.
func New(invitation *api.Invitation, keep func(token string) error) *Held {
	h := &Held{keep: keep}
	h.invitation.Store(invitation)
	return h
}

// Joined holds the invitation that was read from a value of --join.
func Joined(invitation *api.Invitation, join string) *Held {
	path, inFile := strings.CutPrefix(join, "@")
	return New(invitation, func(token string) error {
		if !inFile {
			return errors.New("it was not given as @FILE, so a new one could not be kept")
		}
		return replace(path, token)
	})
}

// replace renews the token in a file, unless the file has another by now, or a later renewal.
func replace(path, token string) error {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() { // nobody can read a pipe again
		return err
	}
	kept, err := auth.ReadInvitation("@" + path)
	if err != nil {
		return err
	}
	if auth.KeyID(kept.GetToken()) >= auth.KeyID(token) {
		return nil
	}
	was, _ := auth.Peek(kept.GetToken())
	if renewed, _ := auth.Peek(token); was.GetId() != renewed.GetId() {
		return fmt.Errorf("%s now has another token, of an old key", path)
	}
	kept.Token = token
	text, err := auth.FormatInvitation(kept)
	if err != nil {
		return err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	return durable.WriteFile(path, []byte(text+"\n"), info.Mode().Perm())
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
	resp, err := grid.Renew(ctx, new(api.RenewRequest))
	if err == nil {
		err = h.keep(resp.GetToken())
	}
	if err != nil {
		if cause := root(err).Error(); cause != h.said { // each try has another temporary file
			h.said = cause
			log.Warn("cannot renew the site's token, which stops working when its key is retired", "error", err)
		}
		return false
	}
	next := proto.CloneOf(h.Invitation())
	next.Token, h.said = resp.GetToken(), ""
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
