package registry

import (
	"bytes"
	"errors"
	"fmt"

	"example.org/tess/api"
)

// A store whose disk is not mounted yet finds an empty folder, and what it stores there is hidden once the disk comes. One whose dead disk
// has been taken away looks the same, and should work. So one such store is let in: to lose its folder is to lose one disk. A second waits.
// The first keeps that place even after its disk has come, since its hidden folder now has an identity, with which it starts unasked.

var errUnmounted = errors.New("is not mounted")

// admitFolder notes where a store has its folder. A new token is the operator's word that the folder is the right one.
func (s *State) admitFolder(claims *api.Claims, now *api.ServerFolder) error {
	name := claims.GetName()
	if s.NodeTokens[name] != claims.GetId() {
		s.forgetFolder(name)
	}
	was := s.Folders[name]
	lost := (now.GetEmpty() || was.GetEmpty()) && lostMount(was, now)
	switch {
	case now == nil:
	case !lost:
		if s.Folders == nil {
			s.Folders = map[string]*api.ServerFolder{}
		}
		s.Folders[name] = &api.ServerFolder{Path: now.GetPath(), Mount: now.GetMount()}
	case s.Unmounted != "" && s.Unmounted != name:
		return fmt.Errorf("%q, which had the folder of %s, %w, and %s has started without its disk too: mount it or a new disk there, "+
			"or if there is to be none, start %[2]s with a new token", was.GetMount(), name, errUnmounted, s.Unmounted)
	default:
		s.Unmounted, was.Empty = name, true
	}
	return nil
}

func lostMount(was, now *api.ServerFolder) bool {
	return bytes.Equal(was.GetPath(), now.GetPath()) && len(now.GetMount()) < len(was.GetMount()) && bytes.HasPrefix(was.GetMount(), now.GetMount())
}

// mayLackDisk reports whether a store that joins again may be under a mount point. An older copy of its folder may lie there.
func (s *State) mayLackDisk(name string, now *api.ServerFolder) bool {
	return now.GetEmpty() || now.GetBlankDisk() || lostMount(s.Folders[name], now)
}

func (s *State) forgetFolder(name string) {
	if delete(s.Folders, name); s.Unmounted == name {
		s.Unmounted = ""
	}
}
