package node

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/durable"
)

const (
	// HistoryFile holds what a server has seen of the matchmakers' history.
	HistoryFile = "history"

	saveHistoryEvery = 2 * time.Second
	groupsRemembered = 32
)

// A witness tells the matchmakers, with every call, the newest point in their history that they have shown it.
// A leader whose past lacks that point refuses the call, so a server never follows one that has gone back.
type witness struct {
	next http.RoundTripper

	mu   sync.Mutex
	seen *api.History        // replaced, never changed
	own  func() *api.History // of a matchmaker, which speaks of its own disk instead
}

func (w *witness) history() *api.History {
	w.mu.Lock()
	seen, own := w.seen, w.own
	w.mu.Unlock()
	if own != nil {
		return own()
	}
	return seen
}

func (w *witness) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	api.SetHistory(r.Header, w.history())
	resp, err := w.next.RoundTrip(r)
	if err == nil && !w.see(api.HistoryOf(resp.Header).GetNewest()) {
		resp.Body.Close()
		return nil, errors.New("the answer is from matchmakers that a restore has replaced")
	}
	return resp, err
}

func (w *witness) CloseIdleConnections() { (&http.Client{Transport: w.next}).CloseIdleConnections() }

// see takes note of a leader's mark, unless it is of a group that this server has left.
func (w *witness) see(m *api.Mark) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	old, left := w.seen.GetNewest(), w.seen.GetLeftGroups()
	switch {
	case m == nil:
	case slices.Contains(left, m.Group):
		return false
	case old != nil && m.Group != old.Group:
		left = slices.Concat([]uint64{old.Group}, left[:min(len(left), groupsRemembered-1)])
		fallthrough
	case old == nil || m.Term > old.Term || m.Term == old.Term && m.Index > old.Index:
		w.seen = &api.History{Newest: m, LeftGroups: left}
	}
	return true
}

// loadHistory reads what an earlier run has seen. Without it the server only has less to say.
func (n *Node) loadHistory() *api.History {
	h := new(api.History)
	raw, err := os.ReadFile(filepath.Join(n.Dir, HistoryFile))
	if err == nil {
		err = unmarshalHistory(raw, h)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			n.Log.Warn("cannot read what this server has seen of the grid's history", "error", err)
		}
		return nil
	}
	return h
}

// keepHistory saves what the server has seen, until ctx ends.
func (n *Node) keepHistory(ctx context.Context) error {
	var saved *api.History
	for ctx.Err() == nil && n.Role != api.Role_ROLE_MATCHMAKER {
		select {
		case <-time.After(saveHistoryEvery):
		case <-ctx.Done():
		}
		if seen := n.witness.history(); seen != saved {
			err := durable.WriteFile(n.Folder.Via(filepath.Join(n.Dir, HistoryFile)), marshalHistory(seen), 0o600)
			if err == nil { // a disk that fails is reported by those that need it more
				saved = seen
			}
		}
	}
	return nil
}

// A checksum follows, since a damaged mark would be taken for proof of another history.
func marshalHistory(h *api.History) []byte {
	raw, _ := proto.Marshal(h) // it has no strings
	return binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw))
}

func unmarshalHistory(raw []byte, h *api.History) error {
	end := len(raw) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(raw[:end]) != binary.BigEndian.Uint32(raw[end:]) {
		return errors.New("the file is damaged")
	}
	return proto.Unmarshal(raw[:end], h)
}

// SetHistory names the function with which a matchmaker describes its own disk in its calls.
func (n *Node) SetHistory(own func() *api.History) {
	n.witness.mu.Lock()
	defer n.witness.mu.Unlock()
	n.witness.own = own
}

// Invited returns the point at which this node's join token was issued, if the token says.
func (n *Node) Invited() *api.Mark {
	claims, _ := auth.Peek(n.invitation.Token) // Start has read it
	return claims.GetIssuedAt()
}

// Authority returns the grid's, without its key.
func (n *Node) Authority() auth.CA {
	return auth.CA{Certificate: n.invitation.Ca, Gate: n.Directory().GetBackupGate()}
}
