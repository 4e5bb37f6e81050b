package glob

import (
	"fmt"
	"path"
	"strings"
)

// Expand returns the patterns that the braces in one stand for. It must have passed Check.
func Expand(pattern string) (expanded []string, _ error) {
	for todo := []string{pattern}; len(todo) > 0; todo = todo[1:] {
		if alternatives := expandFirst(todo[0]); alternatives != nil {
			todo = append(todo, alternatives...)
		} else {
			expanded = append(expanded, path.Clean(todo[0]))
		}
		if len(expanded)+len(todo)-1 > mostAlternatives {
			return nil, fmt.Errorf("its braces stand for more than %d patterns", mostAlternatives)
		}
	}
	return expanded, nil
}

// expandFirst expands the first pair of braces, or returns nil if there is none.
func expandFirst(pattern string) (alternatives []string) {
	var marks []int // its opening brace and its commas
	depth, inClass := 0, false
	for i := 0; i < len(pattern); i++ {
		switch c := pattern[i]; {
		case c == '\\':
			i++
		case inClass || c == '[':
			inClass = c != ']'
		case c == '{' && depth == 0, c == ',' && depth == 1:
			marks, depth = append(marks, i), 1
		case c == '{':
			depth++
		case c == '}' && depth > 1:
			depth--
		case c == '}' && depth == 1:
			marks = append(marks, i)
			for j := range len(marks) - 1 {
				alternatives = append(alternatives, pattern[:marks[0]]+pattern[marks[j]+1:marks[j+1]]+pattern[i+1:])
			}
			return alternatives
		}
	}
	return nil
}

// CoversVisible is Covers for a pattern without braces, with a shell's rule that no wildcard stands for a leading dot.
// A folder that fits is taken whole, but under a pattern with ** only its visible names are.
func CoversVisible(pattern, name string) bool {
	for ; name != "." && name != "/"; name = path.Dir(name) {
		if Match(pattern, name) && matchElements(strings.Split(pattern, "/"), strings.Split(name, "/")) {
			return true
		}
		if strings.Contains(pattern, "**") && strings.HasPrefix(path.Base(name), ".") {
			break
		}
	}
	return false
}

// ReachesInto reports whether CoversVisible could hold for some name under a folder.
func ReachesInto(pattern, folder string) bool {
	elements := strings.Split(pattern, "/")
	for n := range elements {
		if matchElements(elements[:n+1], strings.Split(folder, "/")) {
			return true
		}
	}
	return CoversVisible(pattern, folder)
}

func matchElements(pattern, name []string) bool {
	fits := make([]bool, len(name)+1) // whether the pattern so far fits so many elements
	fits[0] = true
	for _, p := range pattern {
		next := make([]bool, len(fits))
		next[0] = p == "**" && fits[0]
		for i, element := range name {
			visible := !strings.HasPrefix(element, ".") || strings.HasPrefix(p, ".") || strings.HasPrefix(p, `\.`)
			if p == "**" {
				next[i+1] = fits[i+1] || next[i] && visible
			} else {
				next[i+1] = fits[i] && visible && Match(p, element)
			}
		}
		fits = next
	}
	return fits[len(name)]
}
