package node

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/folder"
)

// A store tells the leader what it has found at Dir, and the leader decides whether it may run there. The rule is in registry/folders.go.

// findFolder notes what is at Dir. An identity that is damaged still shows that the store has run there.
func (n *Node) findFolder(mayBeBlank bool) error {
	mount, err := folder.MountOf(n.Dir)
	n.found = &api.ServerFolder{Path: []byte(filepath.Clean(n.Dir)), Mount: []byte(mount.Point), SinceMs: time.Now().UnixMilli()}
	if marked := folder.MarkedAt(n.Dir); !marked.IsZero() {
		n.found.Made, n.found.SinceMs = true, marked.UnixMilli()
	}
	if _, missing := os.Lstat(filepath.Join(n.Dir, identityFile)); mayBeBlank && missing != nil {
		n.found.Blank = rand.Text()
	}
	return err
}

// FolderNow is what a request to join says of the folder. It is nil but for a store.
func (n *Node) FolderNow() *api.ServerFolder {
	now := proto.CloneOf(n.found)
	if now != nil && n.current.Load() != nil {
		now.Blank = ""
	}
	return now
}

// Admitted reports whether a leader has let this process run where it has found its folder.
func (n *Node) Admitted() bool { return n.admitted.Load() }

func (n *Node) spendMark() {
	if err := folder.Unmark(n.Folder.Via(n.Dir)); err != nil {
		n.Log.Warn("cannot remove the mark of `tess store init`", "error", n.Folder.Plain(err))
	}
}

// Founded reports whether this start has made a store, of a name that the grid did not have.
func (n *Node) Founded() bool { return n.found.GetBlank() != "" && !n.found.GetMade() }
