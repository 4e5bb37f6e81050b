package stream

import (
	"strconv"
	"strings"

	"example.org/tess/api"
)

// otherMark follows the number of an input in the URL of what stands in for it.
const otherMark = "-later"

// Replace has URL, Expect and Mount.Show take another file for the i-th input, or with nil the input again.
// The other has a URL of its own, so a program cannot take it for a file that it has open, and both URLs last.
func (s *Session) Replace(i int, other *api.Input) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.others == nil {
		s.others, s.replaced = map[int]*api.Input{}, map[int]bool{}
	}
	if s.replaced[i] = other != nil; other != nil {
		s.others[i] = other
	}
}

// shown returns what the program is given for the i-th input, and the folder of its URL.
func (s *Session) shown(i int) (_ *api.Input, folder string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if folder = strconv.Itoa(s.first + i); s.replaced[i] {
		return s.others[i], folder + otherMark
	}
	return s.inputs[i], folder
}

// in returns the file that a URL's folder has, or nil.
func (s *Session) in(folder string) *api.Input {
	number, isOther := strings.CutSuffix(folder, otherMark)
	i, err := strconv.Atoi(number)
	s.mu.Lock()
	defer s.mu.Unlock()
	if i -= s.first; err != nil || i < 0 || i >= len(s.inputs) {
		return nil
	} else if isOther {
		return s.others[i]
	}
	return s.inputs[i]
}
