package registry

import (
	"bytes"
	"errors"
	"fmt"

	"example.org/tess/api"
	"example.org/tess/internal/platform/folder"
)

// A store exists only once it has been made on purpose.
//
// A store whose disk is not mounted finds an empty folder, or an old one, and what it kept there would be hidden by the mount.
// No look at the folder tells that from a new disk, so somebody has to say. There are two ways: a name that no store has,
// and `tess store init`. Each is spent by the join that it allows, so a command that is repeated at boot has neither. A new token
// says nothing of the folder, since it may have been put where the next boot reads it.
// Without one of the two, a store is let in only with its identity, and not from under the mount on which it last ran.
// A mark that has lain under that mount since before that run is no word about today, and counts for nothing.
// One that has an identity serves before it is let in, so the leader takes no word of a copy from under that mount either.

var errNotMade = errors.New("is not the folder in which this store last ran")

// admitFolder notes where a store has its folder. Call it before the token is noted as used.
func (s *State) admitFolder(name string, now *api.ServerFolder) error {
	was := s.Folders[name]
	if _, joined := s.NodeTokens[name]; joined && !s.made(name, now) {
		const remedy = "Mount its disk. If that is gone for good, and this folder is to take its place, run: tess store init"
		if now.GetBlank() != "" && now.GetBlank() != was.GetBlank() { // the same one asks again if the answer was lost
			return fmt.Errorf("%s %w, since it is empty. %s %[1]s", now.GetPath(), errNotMade, remedy)
		}
		if s.UnderItsMount(name, now) {
			return fmt.Errorf("%s %w, since nothing is mounted at %s. %s %[1]s", now.GetPath(), errNotMade, was.GetMount(), remedy)
		}
	}
	if s.Folders == nil {
		s.Folders = map[string]*api.ServerFolder{}
	}
	s.Folders[name] = &api.ServerFolder{Path: now.GetPath(), Mount: now.GetMount(), Blank: now.GetBlank(), SinceMs: now.GetSinceMs()}
	return nil
}

// UnderItsMount reports whether a store has found a folder that the disk on which it last ran would hide.
func (s *State) UnderItsMount(name string, now *api.ServerFolder) bool {
	return !s.made(name, now) && uncovered(s.GetFolders()[name], now)
}

func uncovered(was, now *api.ServerFolder) bool {
	return !was.GetEmpty() && bytes.Equal(was.GetPath(), now.GetPath()) && folder.Uncovered(string(was.GetMount()), string(now.GetMount()))
}

// made reports whether a folder has a mark that counts. A store of release 0.9 gives no time.
func (s *State) made(name string, now *api.ServerFolder) bool {
	was := s.GetFolders()[name]
	stale := now.GetSinceMs() != 0 && now.GetSinceMs() < was.GetSinceMs() && uncovered(was, now)
	return now.GetMade() && !stale
}
