package friends

import (
	"fmt"
	"strings"

	"example.org/tess/api"
)

// Listed pairs files as their user says. pairs has a friend's name by its input's, or a folder of friends by
// a folder of inputs, in which files of the same name pair. A folder's name ends in a slash.
func Listed(files []*api.File, pairs map[string]string) *Set {
	s := &Set{byKey: map[key][]*Candidate{}, pairs: pairs}
	for _, f := range files {
		s.add(key{name: f.Shown()}, &Candidate{File: f})
	}
	return s
}

// listed goes by the input's own line, or else by that of its nearest folder.
func (s *Set) listed(input *api.File) (*api.File, error) {
	name := input.Shown()
	for start := name; ; start = start[:strings.LastIndex(strings.TrimSuffix(start, "/"), "/")+1] {
		other, has := s.pairs[start]
		if start == "" {
			other, has = s.pairs["/"]
		}
		wanted := strings.TrimPrefix(other+name[len(start):], "/")
		switch found := s.byKey[key{name: wanted}]; {
		case has && len(found) == 1:
			return found[0].File, found[0].take(input)
		case has:
			return nil, fmt.Errorf("--friend-list pairs %s with %s, and the friend has %d files of that name", name, wanted, len(found))
		case start == "":
			return nil, fmt.Errorf("--friend-list has no line for %s, or for a folder of it", name)
		}
	}
}
