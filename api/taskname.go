package api

import "strings"

// IsTaskName reports whether a word is a task's name or a pattern, and not a number, however badly typed.
func IsTaskName(word string) bool { return strings.Trim(word, "0123456789.,+- \t") != "" }

// IsNamePattern reports whether other names than text itself can fit it.
func IsNamePattern(text string) bool { return strings.ContainsAny(text, "*?") }

// NameFits reports whether a task's whole name fits a pattern, in which * stands for any text, slashes too, and ? for one character.
func NameFits(pattern, name string) bool {
	want, have := []rune(pattern), []rune(name)
	w, h, star, taken := 0, 0, -1, 0 // the last * so far, and where the text that it has taken ends
	for h < len(have) {
		switch {
		case w < len(want) && want[w] == '*':
			w, star, taken = w+1, w, h
		case w < len(want) && (want[w] == '?' || want[w] == have[h]):
			w, h = w+1, h+1
		case star >= 0:
			w, h, taken = star+1, taken+1, taken+1
		default:
			return false
		}
	}
	return strings.Trim(string(want[w:]), "*") == ""
}
