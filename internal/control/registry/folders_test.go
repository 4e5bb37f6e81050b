package registry

import (
	"errors"
	"testing"

	"example.org/tess/api"
)

func TestOnlyOneStoreIsLetInWithoutItsDisk(t *testing.T) {
	s, err := NewState(&api.Layout{})
	if err != nil {
		t.Fatal(err)
	}
	for i, c := range []struct {
		store, token, path, mount string
		empty, waits              bool
	}{
		{"a", "1", "/data/s", "/data", true, false}, {"b", "2", "/data/s", "/data", true, false}, {"c", "3", "/data/s", "/data", true, false},
		{"a", "1", "/data/s", "/", true, false},
		{"a", "1", "/data/s", "/", false, false},
		{"b", "2", "/data/s", "/", true, true},
		{"a", "1", "/data/s", "/data", false, false},
		{"b", "2", "/data/s", "/", true, true},      // a could start in its hidden folder again
		{"b", "2", "/data/s", "/data", true, false}, // a new disk
		{"c", "3", "/data/s", "/", false, false},    // its files have been moved off the disk
		{"c", "3", "/data/s", "/", true, false},
		{"c", "3", "/data/s", "/data/s", true, false},
		{"c", "3", "/srv/s", "/", true, false},
		{"b", "4", "/data/s", "/", true, false},
	} {
		err := s.Admit(&api.Claims{Role: api.Role_ROLE_STORE, Name: c.store, Id: c.token},
			&api.JoinRequest{Role: api.Role_ROLE_STORE, Address: c.store + ":1", Folder: &api.ServerFolder{Path: []byte(c.path), Mount: []byte(c.mount), Empty: c.empty}})
		if (err != nil) != c.waits || c.waits && !errors.Is(err, errUnmounted) {
			t.Fatalf("join %d, %+v: %v", i, c, err)
		}
	}
}

func TestAStoreInAnOldFolderUnderItsMountIsDoubted(t *testing.T) {
	on := func(mount string) *api.ServerFolder {
		return &api.ServerFolder{Path: []byte("/data/s"), Mount: []byte(mount)}
	}
	s := &State{Folders: map[string]*api.ServerFolder{"a": on("/data")}}
	for mount, want := range map[string]bool{"/": true, "/data": false, "/data/s": false} {
		if s.mayLackDisk("a", on(mount)) != want {
			t.Errorf("on %s, want %t", mount, want)
		}
	}
}
