// Package glob holds the one meaning of the patterns that name outputs: those of a shell, with ** for any depth.
package glob

import (
	"errors"
	"io/fs"
	"path"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// Check refuses a pattern that is malformed, would match less than it seems to, or would take long to match.
func Check(pattern string) error {
	if !doublestar.ValidatePattern(pattern) {
		return errors.New("it is not a valid pattern")
	}
	for element := range strings.SplitSeq(pattern, "/") {
		if element != "**" && strings.Contains(element, "**") {
			return errors.New("** stands for any number of folders, so it needs slashes around it, as in plots/**/*.png")
		}
	}
	return checkCost(pattern)
}

// Match reports whether a name fits a pattern that has passed Check.
func Match(pattern, name string) bool { return doublestar.MatchUnvalidated(pattern, name) }

// Picks is Covers for choosing among a job's outputs, where the last element of a name will do.
func Picks(pattern, name string) bool {
	return Covers(path.Clean(pattern), name) || Match(pattern, path.Base(name))
}

// Covers reports whether a name, or a folder that it lies in, fits a pattern.
func Covers(pattern, name string) bool {
	for ; name != "." && name != "/"; name = path.Dir(name) {
		if Match(pattern, name) {
			return true
		}
	}
	return false
}

// IsPattern reports whether other names than text itself can fit it.
func IsPattern(text string) bool { return strings.ContainsAny(text, "*?[{") }

// Base returns the folder under which everything that fits a pattern lies.
func Base(pattern string) string {
	base, _ := doublestar.SplitPattern(pattern)
	return base
}

// Find returns the names that fit a pattern. As in a shell, ** does not lead through symbolic links.
// A folder that cannot be read is an error, since it may hold some.
func Find(files fs.FS, pattern string) ([]string, error) {
	if err := checkCost(pattern); err != nil { // an earlier release may have accepted it
		return nil, err
	}
	options := []doublestar.GlobOption{doublestar.WithFailOnIOErrors()}
	if strings.Contains(pattern, "**") {
		options = append(options, doublestar.WithNoFollow())
	}
	return doublestar.Glob(files, pattern, options...)
}

// Escape returns the pattern that only text fits.
func Escape(text string) string {
	return strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`).Replace(text)
}
