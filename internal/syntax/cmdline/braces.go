package cmdline

import (
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"mvdan.cc/sh/v3/syntax"
)

// A Brace is a name in braces, which may be meant as a placeholder.
type Brace struct {
	Name  string
	Bare  bool   // it stands as an argument, an option's value or a part of a path, where no other language would have put it
	Title bool   // it is a symbol's subscript or superscript, as in p_{T}, and no part of a file's name
	Head  string // the name that starts it, if it is a format or an expression, as {job:04d} is
}

var (
	braced = regexp.MustCompile(`\{([^{}\s]+)\}`)
	name   = regexp.MustCompile(`^[A-Za-z_]\w*$`)
	// These tell an argument or a file's name from code, and from a title such as p_{T}.
	isPlain     = regexp.MustCompile(`^[\w{}./=:,+-]+$`)
	startsValue = regexp.MustCompile(`(^|[=/]|^-[A-Za-z])$`)
	endsPath    = regexp.MustCompile(`^[\w{}-]*(\.\w|/)`)
	endsSymbol  = regexp.MustCompile(`(\^|((^|[^\w-])[A-Za-z]{1,2}|#[A-Za-z]+|\^\{[^{}]*\})_)$`)
	endsFile    = regexp.MustCompile(`^[\w{}/-]*\.\w`)
	inMacroCall = regexp.MustCompile(`\.(C|cxx|cc|cpp)\+*\(([^(){}]*,|\{\w+\},)* ?"?$`)
	expression  = regexp.MustCompile(`^([A-Za-z_]\w*)[-+*/%:.!\[][^,;]+$`)
	runsSed     = regexp.MustCompile(`(^|[\s/;|&(])sed(\s|$)`)
	// ownBraces finds a program that takes {word} as its own code or marker.
	ownBraces = regexp.MustCompile(`(^|[\s/;|&(])([gmn]?awk|[jy]q|xargs|parallel|perl|tclsh)(\s|$)`)
)

// Braces lists the names in braces of a command, less a shell's own ${name}.
func Braces(words []string) (braces []Brace) {
	script, foreign := scriptIndex(words), slices.ContainsFunc(words, ownBraces.MatchString)
	sed := slices.ContainsFunc(words, runsSed.MatchString) // whose commands are single letters
	for i, word := range words {
		arguments := []string{word}
		if i == script {
			arguments = argumentsOf(word, shellOf(words[:i]))
		}
		bare := map[string]bool{}
		for _, argument := range arguments {
			for _, m := range braced.FindAllStringSubmatchIndex(argument, -1) {
				before, inside, after := argument[:m[0]], argument[m[2]:m[3]], argument[m[1]:]
				plain := isPlain.MatchString(argument) && (startsValue.MatchString(before) || endsPath.MatchString(after))
				if own := foreign || sed && len(inside) == 1 && strings.HasSuffix(before, "/"); !own && (plain || inMacroCall.MatchString(before)) {
					bare[inside] = true
				}
			}
		}
		for _, m := range braced.FindAllStringSubmatchIndex(word, -1) {
			if inside := word[m[2]:m[3]]; !strings.HasSuffix(word[:m[0]], "$") {
				b := Brace{Name: inside, Title: endsSymbol.MatchString(word[:m[0]]) && !endsFile.MatchString(word[m[1]:])}
				b.Bare = bare[inside] && name.MatchString(inside) && !b.Title
				if parts := expression.FindStringSubmatch(inside); parts != nil && !foreign {
					b.Head = parts[1]
				}
				braces = append(braces, b)
			}
		}
	}
	return braces
}

// argumentsOf lists, without their quotes, the words of a script's commands and the files of its redirections.
func argumentsOf(script, shell string) (arguments []string) {
	file, err := parse(script, shell)
	if err != nil {
		return nil
	}
	for node := range syntax.Preorder(file) {
		switch node := node.(type) {
		case *syntax.CallExpr:
			for _, word := range node.Args {
				arguments = append(arguments, literal(script, word))
			}
		case *syntax.Assign:
			arguments = append(arguments, literal(script, node.Value))
		case *syntax.Redirect:
			arguments = append(arguments, literal(script, node.Word))
		}
	}
	return arguments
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
