package api

import (
	"cmp"
	"fmt"
	"strings"

	"example.org/tess/api/softwarepath"
)

// MaxPacks is how many packs one tree may lie in.
const MaxPacks = 256

// Limits on what a task brings. Every machine that runs one of its jobs unpacks all of it.
const (
	MaxSendBytes     = 1 << 30
	MaxSendFiles     = 100_000
	MaxSoftwareBytes = 20 << 30 // of an image too
	MaxSoftwareFiles = 2_000_000
)

// PythonFolder is where a virtual environment's tree holds the Python that it was made from.
const PythonFolder = ".tess-python"

// CheckSoftwarePaths is softwarepath.Check for software and for its Python, if it has one. Neither may lie in the other.
func CheckSoftwarePaths(at, python string) error {
	if python == "" {
		return softwarepath.Check(at)
	}
	if overlap(at, python) {
		return fmt.Errorf("software cannot be shown at %s, since its Python is at %s", at, python)
	}
	return cmp.Or(softwarepath.Check(at), softwarepath.Check(python))
}

// Ref names the software as NAME@VERSION.
func (s *SoftwareInfo) Ref() string { return fmt.Sprintf("%s@%d", s.GetName(), s.GetVersion()) }

// ContentHash tells one set of sent files, or one image, from another. It is nil for no upload.
func (u *Upload) ContentHash() []byte {
	if m := u.GetManifest(); len(m.GetNote()) == 0 && len(m.GetMembers()) > 0 {
		return m.GetMembers()[0].GetHash()
	}
	return u.GetManifest().GetNote()
}

// CheckOtherPath refuses a second path for software if jobs could not be shown it there too.
func CheckOtherPath(s *SoftwareInfo, other string) error {
	for _, at := range []string{s.GetPath(), s.GetPythonPath()} {
		if at != "" && overlap(at, other) {
			return fmt.Errorf("software cannot be shown at both %s and %.200q", at, other)
		}
	}
	return softwarepath.Check(other)
}

func overlap(a, b string) bool { return strings.HasPrefix(a+"/", b+"/") || strings.HasPrefix(b, a+"/") }
