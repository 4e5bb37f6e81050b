package packs

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// A seal is a word that one process leaves for the next. It is in the index, so it is lost or goes back with that,
// and it names the index's state, so it holds only if nothing has been stored or deleted since.

func (s *Store) sealPrefix() []byte {
	return fmt.Appendf(nil, "%d %d %d ", s.state.NextPack, s.state.Objects, s.state.Bytes)
}

// Seal is for just before Close.
func (s *Store) Seal(word string) error {
	return s.update(func(c *change) ([]Object, error) {
		return nil, c.Set([]byte{'z'}, append(s.sealPrefix(), word...), nil)
	})
}

// Sealed returns the word of the Seal that Open found whole, or "".
func (s *Store) Sealed() string {
	if s.Rebuilds() > 0 {
		return ""
	}
	return s.sealed
}

func (s *Store) breakSeal() {
	value, closer, err := s.index.Get([]byte{'z'})
	if err != nil {
		return
	}
	defer closer.Close()
	if word, whole := bytes.CutPrefix(value, s.sealPrefix()); whole && s.index.Delete([]byte{'z'}, pebble.NoSync) == nil {
		s.sealed = string(word)
	}
}

// Seal seals the disks that serve.
func (s *Set) Seal(word string) error {
	return s.all(func(disk *Store) error { return disk.Seal(fmt.Sprint(len(s.disks), " ", word)) })
}

// Sealed needs every disk that was sealed, and no other.
func (s *Set) Sealed() string {
	words, err := each(s, func(disk *Store) (string, error) { return disk.Sealed(), nil })
	word, counted := strings.CutPrefix(words[0], fmt.Sprint(len(s.disks), " "))
	if err != nil || !counted || len(words) < len(s.disks) || len(slices.Compact(words)) > 1 {
		return ""
	}
	return word
}
