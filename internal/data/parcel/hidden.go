package parcel

import (
	"slices"
	"strings"
)

const (
	// HidingNote is the note of a job's parcel in which the files under HiddenFolder are not outputs.
	HidingNote = "hides " + HiddenFolder
	// HiddenFolder starts the names of those files.
	HiddenFolder = ".tess-steps/"
)

// Shown returns the files that are meant for users. The list must not be modified.
func (m *Manifest) Shown() []File {
	if string(m.Note) != HidingNote {
		return m.Files
	}
	return slices.DeleteFunc(slices.Clone(m.Files), func(f File) bool { return strings.HasPrefix(f.Name, HiddenFolder) })
}
