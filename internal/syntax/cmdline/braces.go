package cmdline

import (
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"mvdan.cc/sh/v3/syntax"

	"example.org/tess/internal/platform/lazy"
)

// A Brace is a name in braces, which may be meant as a placeholder.
type Brace struct {
	Name    string
	Bare    bool // it stands as an argument, an option's value or a part of a path, where no other language would have put it
	Title   bool // it is a symbol's subscript or superscript, as in p_{T}, and no part of a file's name
	Formula Formula
}

var (
	braced = lazy.Regexp(`\{([^{}\n]+)\}`)
	name   = lazy.Regexp(`^[A-Za-z_]\w*$`)
	// formatted is a name with a format that is of no use in YAML, and nested has placeholders inside further braces.
	formatted = lazy.Regexp(`^[A-Za-z_]\w*:(0\d+|[-+]?\d*(\.\d+)?[defg])$`)
	nested    = lazy.Regexp(`\{([^{}\n]*(\{\w+\}[^{}\n]*)+)\}`)
	// These tell an argument or a file's name from code, and from a title such as p_{T}.
	isPlain     = lazy.Regexp(`^[\w{}./=:,+-]+$`)
	startsValue = lazy.Regexp(`(^|[=/]|^-[A-Za-z])$`)
	endsPath    = lazy.Regexp(`^[\w{}-]*(\.\w|/)`)
	endsSymbol  = lazy.Regexp(`(\^|((^|[^\w-])[A-Za-z]{1,2}|#[A-Za-z]+|\^\{[^{}]*\})_)$`)
	endsFile    = lazy.Regexp(`^[\w{}/-]*\.\w`)
	inMacroCall = lazy.Regexp(`\.(C|cxx|cc|cpp)\+*\(([^(){}]*,|\{\w+\},)* ?"?$`)
	endsMacro   = lazy.Regexp(`[#\\][A-Za-z]+(\[\d+\]|\{[^{}]*\})?$`)
	runsSed     = lazy.Regexp(`(^|[\s/;|&(])sed(\s|$)`)
	// ownBraces finds a program that takes {word} as its own code or marker.
	ownBraces  = lazy.Regexp(`(^|[\s/;|&(])([gmn]?awk|[jy]q|xargs|parallel|perl|tclsh)(\s|$)`)
	ownMarkers = lazy.Regexp(`(^|[\s/;|&(])(xargs|parallel)(\s|$)`)
	runsJq     = lazy.Regexp(`(^|[\s/;|&(])[jy]q(\s|$)`)
	// scriptFile is two words that end with the file in which such a program's code is, so that what follows is not code.
	scriptFile = lazy.Regexp(`^(\S*/)?(perl|tclsh) [^-]|^-f \S+\.(awk|jq)$|^\S+ [\w./-]+\.(pl|tcl)$`)
	assignment = lazy.Regexp(`^[\w-]+=[^=]`)
	// endsTeX leaves out what may start with an escape, as \nseed does.
	endsTeX      = lazy.Regexp(`((#[A-Za-z]|\\(tex|[A-Za-mo-qsu-z]))[A-Za-z]+|\\rm)(\[[\d.]+\]|[_^]?\{[^{}]*\})?[_^]?$|\^$`)
	endsFunction = lazy.Regexp(`\bfunction ?\([^()]*\) *$`)
	awkWord      = lazy.Regexp(`^(print|next|exit|getline|nextfile)$`)
)

// Braces lists the names in braces of a command, less a shell's own ${name}.
func Braces(words []string) (braces []Brace) {
	script, foreign := scriptIndex(words), slices.ContainsFunc(words, ownBraces().MatchString)
	sed := slices.ContainsFunc(words, runsSed().MatchString) // whose commands are single letters
	jq := slices.ContainsFunc(words, runsJq().MatchString)
	for i, whole := range commandArguments(words) {
		word, arguments := whole.text, []argument{whole}
		if i == script {
			arguments = argumentsOf(word, shellOf(words[:i]), foreign)
		}
		bare, outside := map[string]bool{}, map[string]bool{}
		for _, a := range arguments {
			for _, m := range braced().FindAllStringSubmatchIndex(a.text, -1) {
				before, inside, after := a.text[:m[0]], a.text[m[2]:m[3]], a.text[m[1]:]
				plain := isPlain().MatchString(a.text) && (startsValue().MatchString(before) || endsPath().MatchString(after))
				if own := a.code || sed && len(inside) == 1 && strings.HasSuffix(before, "/"); !own && (plain || inMacroCall().MatchString(before)) {
					bare[inside] = true
				}
				outside[inside] = outside[inside] || !a.code
			}
			if !a.code {
				braces = append(braces, nestedFormulas(a.text)...)
			}
		}
		for _, m := range braced().FindAllStringSubmatchIndex(word, -1) {
			if before, inside := word[:m[0]], word[m[2]:m[3]]; !strings.HasSuffix(before, "$") {
				b := Brace{Name: inside, Title: endsSymbol().MatchString(before) && !endsFile().MatchString(word[m[1]:])}
				b.Bare = bare[inside] && (name().MatchString(inside) || formatted().MatchString(inside)) && !b.Title && (!foreign || !awkWord().MatchString(inside))
				if !endsFunction().MatchString(before) {
					b.Formula = formulaOf(inside, setting{
						code: foreign && !outside[inside], jq: jq,
						title: b.Title || endsMacro().MatchString(before), tex: endsTeX().MatchString(before) && !endsFile().MatchString(word[m[1]:]),
					})
				}
				braces = append(braces, b)
			}
		}
	}
	return braces
}

// nestedFormulas lists such as {1000+{job}} and {{job}:04d}, if they stand in an argument that is no code and no title.
// In those, the program makes use of the outer braces.
func nestedFormulas(argument string) (braces []Brace) {
	if !isPlain().MatchString(nested().ReplaceAllString(argument, "x")) {
		return nil
	}
	for _, m := range nested().FindAllStringSubmatchIndex(argument, -1) {
		inside := argument[m[2]:m[3]]
		flat := strings.NewReplacer("{", "(", "}", ")").Replace(inside)
		if !endsSymbol().MatchString(argument[:m[0]]) || endsFile().MatchString(argument[m[1]:]) {
			braces = append(braces, Brace{Name: inside, Formula: formulaOf(flat, setting{})})
		}
	}
	return braces
}

type argument struct {
	text string
	code bool // it may be meant for a program that has braces of its own
}

func commandArguments(words []string) (arguments []argument) {
	code, markers := false, false
	for i, word := range words {
		markers = markers || ownMarkers().MatchString(word)
		if ownBraces().MatchString(word) {
			code = true
		} else if i > 0 && scriptFile().MatchString(words[i-1]+" "+word) {
			code = false
		}
		value := assignment().MatchString(word) && isPlain().MatchString(word) // as of awk -v
		arguments = append(arguments, argument{word, markers || code && !value})
	}
	return arguments
}

// argumentsOf lists, without their quotes, the words of a script's commands, its assignments and the files of its redirections.
// If the script runs a program with braces of its own, any variable, and so any command that is named by one, may carry that program's code.
func argumentsOf(script, shell string, foreign bool) (arguments []argument) {
	file, err := parse(script, shell)
	if err != nil {
		return nil
	}
	for node := range syntax.Preorder(file) {
		switch node := node.(type) {
		case *syntax.CallExpr:
			var words []string
			for _, word := range node.Args {
				words = append(words, literal(script, word))
			}
			for _, a := range commandArguments(words) {
				a.code = a.code || foreign && node.Args[0].Lit() == ""
				arguments = append(arguments, a)
			}
		case *syntax.Assign:
			arguments = append(arguments, argument{literal(script, node.Value), foreign})
		case *syntax.Redirect:
			arguments = append(arguments, argument{literal(script, node.Word), foreign && node.Op == syntax.WordHdoc})
		}
	}
	return arguments
}

var suffix = lazy.Regexp(`[_-]?(id|name|file|files|path|num|number|index)$`)

// Resembled returns the known name that a word is, or is probably a slip for, or "".
func Resembled(word string, known []string) string {
	if slices.Contains(known, word) {
		return word
	}
	if !name().MatchString(strings.ReplaceAll(word, "-", "_")) || awkWord().MatchString(word) {
		return ""
	}
	word = strings.ToLower(word)
	for _, k := range known {
		lower := strings.ToLower(k)
		distance := levenshtein.ComputeDistance(word, lower)
		swapped := distance == 2 && slices.Equal(slices.Sorted(slices.Values([]byte(word))), slices.Sorted(slices.Values([]byte(lower))))
		if distance == 0 || suffix().ReplaceAllString(word, "") == lower || min(len(word), len(lower)) > 2 && (distance == 1 || swapped && word[0] == lower[0]) {
			return k
		}
	}
	return ""
}
