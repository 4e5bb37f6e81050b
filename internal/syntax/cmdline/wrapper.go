package cmdline

import (
	"path"
	"slices"

	"mvdan.cc/sh/v3/syntax"
)

// EndsWith reports whether a shell that was started with some words is known to do nothing more once its child has succeeded.
// read returns the text of a script that one of the words names, if it does.
func EndsWith(words, child []string, read func(word string) string) bool {
	if !IsShell(words) {
		return false
	}
	script := ""
	if at := scriptIndex(words); at >= 0 {
		script = words[at]
	}
	for i := 1; i < len(words) && script == ""; i++ {
		script = read(words[i])
	}
	file, err := parse(script, shellOf(words[:1]))
	if err != nil {
		return false
	}
	trap := func(node syntax.Node) bool { return slices.Contains(plainWords(node), "trap") }
	mayBeChild := func(node syntax.Node) bool {
		plain := plainWords(node)
		return len(plain) > 0 && !slices.ContainsFunc(plain, func(word string) bool {
			return !slices.ContainsFunc(child, func(arg string) bool { return arg == word || path.Base(arg) == word })
		})
	}
	last := ending{counts: mayBeChild}.of(file.Stmts)
	return last > 0 && count(file, mayBeChild) == last && count(file, trap) == 0
}

// IsShell reports whether a process with these arguments is a shell of the kind whose scripts can be read.
func IsShell(words []string) bool {
	return len(words) > 0 && slices.Contains([]string{"sh", "dash", "bash"}, path.Base(words[0]))
}

// plainWords returns those words of a simple command that have no quotes and no variables.
func plainWords(node syntax.Node) (words []string) {
	if call, ok := node.(*syntax.CallExpr); ok {
		for _, word := range call.Args {
			if text := word.Lit(); text != "" {
				words = append(words, text)
			}
		}
	}
	return words
}
