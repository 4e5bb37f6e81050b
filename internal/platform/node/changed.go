package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/folder"
)

// ErrChanged ends Start or Serve when the server should start again, since something has changed that its parts take as fixed.
var ErrChanged = errors.New("this server is not as it started")

var errSupplanted = fmt.Errorf("%w: another folder of its own has come to be at --dir, as when a disk is mounted late", ErrChanged)

// Supplanted reports whether Dir has come to be another folder, which has this server's identity.
func (n *Node) Supplanted() bool {
	if !errors.Is(n.Folder.InPlace(), folder.ErrMoved) {
		return false
	}
	there := savedIdentity(n.Dir)
	invited, _ := auth.Peek(n.invitation.Token) // establish has read it
	return bytes.Equal(there.GetCa(), n.invitation.Ca) && there.GetGrant().GetName() == invited.GetName()
}

// change returns an ErrChanged if a new start would give this server another folder, site or region.
func (n *Node) change() error {
	if n.Supplanted() {
		return errSupplanted
	}
	moved := func(d *api.Directory) bool {
		self := d.Node(n.Name)
		return self.GetAddress() == n.Address && (self.GetSite() != n.Site || self.GetRegion() != n.Region)
	}
	if moved(n.Directory()) && moved(SavedDirectory(n.Dir)) {
		return fmt.Errorf("%w: it has been given another site or region", ErrChanged)
	}
	return nil
}

func (n *Node) awaitChange(ctx context.Context) error {
	changed := make(chan error, 1)
	go func() { // which a disk that hangs may keep
		for ctx.Err() == nil {
			news := n.Changed()
			if err := n.change(); err != nil {
				changed <- err
				return
			}
			select {
			case <-ctx.Done():
			case <-news:
			case <-time.After(StatusInterval(n.Directory())):
			}
		}
	}()
	select {
	case err := <-changed:
		return err
	case <-ctx.Done():
		return nil
	}
}
