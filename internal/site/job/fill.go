package job

import (
	"path"
	"slices"
	"strings"
)

// A placeholder is a name in braces and what it stands for.
type placeholder struct {
	name  string
	items []string
	list  bool // {inputs} and {parts}
	file  bool // the items are names that somebody else may have chosen
}

func text(name, value string) placeholder { return placeholder{name: name, items: []string{value}} }

// fill replaces placeholders in one pass, so that a value is never searched for
// more. A word with a list is repeated for each item, unless it has spaces or is
// a shell's script: then it gets them all. In a script, file names stay text.
func fill(words []string, known []placeholder) []string {
	var args []string
	for i, word := range words {
		list := slices.IndexFunc(known, func(p placeholder) bool { return p.list && strings.Contains(word, p.name) })
		script := isScript(words, i)
		if list < 0 || script || strings.ContainsAny(word, " \t\n") {
			args = append(args, fillWord(word, known, script))
			continue
		}
		one := slices.Clone(known)
		for _, item := range known[list].items {
			one[list] = text(known[list].name, item)
			args = append(args, fillWord(word, one, false))
		}
	}
	return args
}

// isScript reports whether words[i] follows a shell and its -c.
func isScript(words []string, i int) bool {
	isShell := func(word string) bool {
		return slices.Contains([]string{"sh", "bash", "dash", "ksh", "zsh"}, path.Base(word))
	}
	if i < 2 || !slices.ContainsFunc(words[:i-1], isShell) {
		return false
	}
	option := words[i-1]
	return strings.HasPrefix(option, "-") && !strings.HasPrefix(option, "--") && strings.Contains(option, "c")
}

func fillWord(word string, known []placeholder, script bool) string {
	var out strings.Builder
	for at := 0; at < len(word); {
		i := -1
		if word[at] == '{' {
			i = slices.IndexFunc(known, func(p placeholder) bool { return strings.HasPrefix(word[at:], p.name) })
		}
		if i < 0 {
			out.WriteByte(word[at])
			at++
			continue
		}
		switch p := known[i]; {
		case script && p.file:
			out.WriteString(quoteWithin(openQuote(word[:at]), p.items))
		case p.list:
			out.WriteString(Quote(p.items))
		default:
			out.WriteString(p.items[0])
		}
		at += len(known[i].name)
	}
	return out.String()
}

// openQuote returns the quotation mark that is open at the end of a piece of shell script, if any.
func openQuote(script string) byte {
	open := []byte{0} // one for each level of parentheses
	for i := 0; i < len(script); i++ {
		switch c, quote := script[i], &open[len(open)-1]; {
		case c == *quote:
			*quote = 0
		case *quote == '\'':
		case c == '\\':
			i++
		case c == '(' && (*quote == 0 || script[i-1] == '$'):
			open = append(open, 0)
		case *quote != 0:
		case c == '\'' || c == '"':
			*quote = c
		case c == ')' && len(open) > 1:
			open = open[:len(open)-1]
		}
	}
	return open[len(open)-1]
}

func quoteWithin(quote byte, words []string) string {
	switch joined := strings.Join(words, " "); quote {
	case '\'':
		return strings.ReplaceAll(joined, "'", `'\''`)
	case '"':
		return strings.NewReplacer(`\`, `\\`, `"`, `\"`, "$", `\$`, "`", "\\`").Replace(joined)
	default:
		return Quote(words)
	}
}

// Quote joins words so that a POSIX shell would split them again.
func Quote(words []string) string {
	const plain = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-+=%@:,./"
	quoted := slices.Clone(words)
	for i, word := range words {
		if word == "" || strings.Trim(word, plain) != "" {
			quoted[i] = "'" + quoteWithin('\'', []string{word}) + "'"
		}
	}
	return strings.Join(quoted, " ")
}
