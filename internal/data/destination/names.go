package destination

import (
	"fmt"
	"io/fs"
	"strings"
)

// locate gives a file's path from the top. Every read and write passes here.
func (f *Folder) locate(name string) (string, error) {
	name = f.path + "/" + name
	return name, f.checkPath(name)
}

// checkPath refuses a path that the destination might take for another, even one in another's folder.
func (f *Folder) checkPath(name string) error {
	if !fs.ValidPath(name) {
		return fmt.Errorf("%q: %w", name, ErrName)
	}
	if _, exact := f.backend.(directory); !exact && strings.Contains("/"+misread(name)+"/", "/../") {
		return fmt.Errorf("%q: %w, which a server could read as a way out of its folder", name, ErrName)
	}
	return f.backend.checkName(name)
}

// misread gives the dots and slashes that a server finds in a name, if it takes a backslash for a slash and undoes escapes too often.
func misread(name string) string {
	undo := strings.NewReplacer(`\`, "/", "%5c", "/", "%2f", "/", "%2e", ".", "%25", "%")
	for last := ""; name != last; {
		last, name = name, undo.Replace(strings.ToLower(name))
	}
	return name
}
