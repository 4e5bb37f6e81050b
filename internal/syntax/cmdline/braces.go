package cmdline

import (
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
)

// A Brace is a name in braces, which may be meant as a placeholder.
type Brace struct {
	Name string
	Bare bool // it stands as an argument, an option's value or a part of a path, where no other language would have put it
}

var (
	braced = regexp.MustCompile(`\{([^{}\s]+)\}`)
	name   = regexp.MustCompile(`^[A-Za-z_]\w*$`)
	// ownBraces finds a program that takes {word} as its own code or marker.
	ownBraces = regexp.MustCompile(`(^|[\s/;|&(])([gmn]?awk|[jy]q|xargs|parallel|perl|tclsh)(\s|$)`)
)

// Braces lists the names in braces of a command, less a shell's own ${name}.
func Braces(words []string) (braces []Brace) {
	script, foreign := scriptIndex(words), slices.ContainsFunc(words, ownBraces.MatchString)
	for i, word := range words {
		isText := strings.ContainsAny(word, `"'\`) || strings.Contains(word, "<<") || i != script && strings.ContainsAny(word, " \t\n(")
		for _, m := range braced.FindAllStringSubmatchIndex(word, -1) {
			before, after, inside := word[:m[0]], word[m[1]:], word[m[2]:m[3]]
			if strings.HasSuffix(before, "$") && (i == script || !slices.Contains([]string{"job", "dataset"}, inside)) {
				continue
			}
			starts := before == "" || strings.ContainsAny(before[len(before)-1:], " \t\n=/")
			redirects := i == script && (strings.HasPrefix(after, ">") || strings.HasPrefix(after, "<")) // bash's {fd}>file
			braces = append(braces, Brace{inside, !foreign && !isText && starts && !redirects && name.MatchString(inside)})
		}
	}
	return braces
}

var suffix = regexp.MustCompile(`[_-]?(id|name|file|files|path|num|number|index)$`)

// Resembled returns the known name that a word is, or is probably a slip for, or "".
func Resembled(word string, known []string) string {
	if slices.Contains(known, word) {
		return word
	}
	if !name.MatchString(strings.ReplaceAll(word, "-", "_")) || slices.Contains([]string{"print", "next", "exit", "getline", "nextfile"}, word) { // awk's
		return ""
	}
	word = strings.ToLower(word)
	for _, k := range known {
		lower := strings.ToLower(k)
		distance := levenshtein.ComputeDistance(word, lower)
		swapped := distance == 2 && slices.Equal(slices.Sorted(slices.Values([]byte(word))), slices.Sorted(slices.Values([]byte(lower))))
		if distance == 0 || suffix.ReplaceAllString(word, "") == lower || min(len(word), len(lower)) > 2 && (distance == 1 || swapped && word[0] == lower[0]) {
			return k
		}
	}
	return ""
}
