package registry

import (
	"errors"
	"testing"

	"example.org/tess/api"
)

func TestAStoreIsLetInOnlyWhereItWasMade(t *testing.T) {
	s, err := NewState(&api.Layout{})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		what, token, path, mount, blank string
		since                           int64
		made, refused                   bool
	}{
		{what: "a new token", token: "1", path: "/data/s", mount: "/data", blank: "a"},
		{what: "the same start, whose answer was lost", token: "1", path: "/data/s", mount: "/data", blank: "a"},
		{what: "another start in an empty folder", token: "1", path: "/data/s", mount: "/data", blank: "b", refused: true},
		{what: "its own folder", token: "1", path: "/data/s", mount: "/data"},
		{what: "an empty folder under the mount", token: "1", path: "/data/s", mount: "/", blank: "c", refused: true},
		{what: "an old folder under the mount", token: "1", path: "/data/s", mount: "/", refused: true},
		{what: "an empty folder elsewhere", token: "1", path: "/srv/s", mount: "/", blank: "d", refused: true},
		{what: "a new disk, marked", token: "1", path: "/data/s", mount: "/data", blank: "e", made: true},
		{what: "its files, moved to a further disk", token: "1", path: "/data/s", mount: "/data/s"},
		{what: "the folder that they were copied from", token: "1", path: "/data/s", mount: "/data", refused: true},
		{what: "its files, moved off the disks and marked", token: "1", path: "/data/s", mount: "/", made: true},
		{what: "the next start there", token: "1", path: "/data/s", mount: "/"},
		{what: "its files, on a disk again", token: "1", path: "/data/s", mount: "/data"},
		{what: "a renewed token, under the mount", token: "2", path: "/data/s", mount: "/", blank: "f", refused: true},
		{what: "a renewed token, in an old folder there", token: "2", path: "/data/s", mount: "/", refused: true},
		{what: "a renewed token, in a container's volume that has no disk behind it", token: "2", path: "/data/s", mount: "/data", blank: "g", refused: true},
		{what: "a renewed token, in its own folder", token: "2", path: "/data/s", mount: "/data"},
		{what: "a new token and a new disk, marked", token: "3", path: "/data/s", mount: "/", blank: "h", made: true},
		{what: "a disk that is marked once it is mounted", token: "3", path: "/data/s", mount: "/data", blank: "i", made: true, since: 20},
		{what: "the mark that was made before the mount", token: "3", path: "/data/s", mount: "/", blank: "j", made: true, since: 10, refused: true},
		{what: "a later start on that disk", token: "3", path: "/data/s", mount: "/data", since: 40},
		{what: "an old folder, marked before that start", token: "3", path: "/data/s", mount: "/", made: true, since: 30, refused: true},
		{what: "a marked disk of a machine whose clock is behind", token: "3", path: "/data/s", mount: "/data", blank: "k", made: true, since: 35},
		{what: "the folder under the mount, marked anew", token: "3", path: "/data/s", mount: "/", blank: "l", made: true, since: 50},
	} {
		found := &api.ServerFolder{Path: []byte(c.path), Mount: []byte(c.mount), Blank: c.blank, Made: c.made, SinceMs: c.since}
		err := s.Admit(&api.Claims{Role: api.Role_ROLE_STORE, Name: "s", Id: c.token}, &api.JoinRequest{Role: api.Role_ROLE_STORE, Address: "s:1", Folder: found})
		if (err != nil) != c.refused || c.refused && !errors.Is(err, errNotMade) {
			t.Fatalf("%s: %v", c.what, err)
		}
	}
}
