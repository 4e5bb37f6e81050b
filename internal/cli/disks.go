//go:build linux

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/syntax/units"
)

// diskList is a repeated flag of DIR[=SIZE].
type diskList []disks.Spec

func (l *diskList) String() string { return "" }
func (l *diskList) Type() string   { return "stringArray" } // so it may be repeated

// Set takes what follows the last "=" for a size, unless it has a slash. So a mistyped size does not become a folder's name.
func (l *diskList) Set(text string) error {
	d := disks.Spec{Dir: text}
	if i := strings.LastIndexAny(text, "=/"); i >= 0 && text[i] == '=' {
		d.Dir = text[:i]
		if err := (*units.Size)(&d.Size).Set(text[i+1:]); err != nil {
			return fmt.Errorf("%w; if that is part of the folder's name, end it with a slash", err)
		} else if d.Size <= 0 {
			return errors.New("the size must be more than 0")
		}
	}
	if d.Dir == "" {
		return errors.New("it names no folder")
	}
	*l = append(*l, d)
	return nil
}

// fillIn gives size to the disks that name none, and returns the sum of all.
func (l diskList) fillIn(size int64) (total int64) {
	for i := range l {
		l[i].Size = cmp.Or(l[i].Size, size)
		total += l[i].Size
	}
	return total
}
