package node

import (
	"bytes"
	"context"
	"errors"
	"time"

	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/folder"
)

// ErrSupplanted ends Start or Serve when the server should start again, on the folder that is now at its path.
var ErrSupplanted = errors.New("another folder of this server has taken the place of the one that it started with, as when a disk is mounted late")

// Supplanted reports whether Dir has come to be another folder, which has this server's identity.
func (n *Node) Supplanted() bool {
	if !errors.Is(n.Folder.InPlace(), folder.ErrMoved) {
		return false
	}
	there := savedIdentity(n.Dir)
	invited, _ := auth.Peek(n.invitation.Token) // establish has read it
	return bytes.Equal(there.GetCa(), n.invitation.Ca) && there.GetGrant().GetName() == invited.GetName()
}

func (n *Node) watchFolder(ctx context.Context) error {
	supplanted := make(chan struct{})
	go func() { // which a disk that hangs may keep
		for ; ctx.Err() == nil; time.Sleep(StatusInterval(n.Directory())) {
			if n.Supplanted() {
				close(supplanted)
				return
			}
		}
	}()
	select {
	case <-supplanted:
		return ErrSupplanted
	case <-ctx.Done():
		return nil
	}
}
