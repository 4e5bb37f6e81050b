package cmdline

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"example.org/tess/internal/platform/lazy"
)

// To learn where its placeholders stand, a script is parsed with a numbered marker in place of each.
var (
	marker = lazy.Regexp(`__tess(\d+)__`)
	number = lazy.Regexp(`^[-+]?\d+(\.\d+)?$`)
	// plain text means itself in every part of a script.
	plain = lazy.Regexp(`^[\pL\pN_./+:@%-]+$`)
)

// A writer gives the piece of script that a shell reads, in some place, as the items.
type writer func(items []string) (string, error)

func fillScript(script, shell string, known []Value) (string, error) {
	var values []Value
	marked := replace(script, true, known, func(v Value) string {
		values = append(values, v)
		return fmt.Sprintf("__tess%d__", len(values)-1)
	})
	if len(values) == 0 {
		return script, nil
	}
	if err := refusePairs(marked, values); err != nil {
		return "", err
	}
	writers, unreadable := locate(marked, shell, 0)
	var failure error
	next := 0
	filled := replace(script, true, known, func(v Value) string {
		write := writers[next]
		next++
		if write == nil {
			write = plainOnly(fmt.Sprint("tess cannot read the script: ", unreadable))
		}
		text, err := write(v.Items)
		if err != nil && failure == nil {
			failure = fmt.Errorf(`%s cannot be written into the script: %w; pass it after the script instead, as in sh -c '... "$1"' sh %[1]s`, v.Name, err)
		}
		return text
	})
	return filled, failure
}

// refusePairs fails if one word of a marked script has two lists that go together. Outside a script that would be repeated for each pair.
func refusePairs(marked string, values []Value) error {
	for word := range strings.FieldsFuncSeq(marked, func(c rune) bool { return strings.ContainsRune(" \t\n;&|<>()\\", c) }) {
		var lists []string
		for _, found := range marker().FindAllStringSubmatch(word, -1) {
			if i, err := strconv.Atoi(found[1]); err == nil && i < len(values) && values[i].Paired && len(values[i].Items) > 1 {
				lists = append(lists, values[i].Name)
			}
		}
		if lists = slices.Compact(lists); len(lists) > 1 {
			return fmt.Errorf(`in a script %s and %s are whole lists, and are not paired: put a space between them, or pass the word after the script, as in sh -c '... "$@"' sh %[1]s,%[2]s`, lists[0], lists[1])
		}
	}
	return nil
}

// plainOnly is for the places that have no quoting.
func plainOnly(why string) writer {
	return func(items []string) (string, error) {
		for _, item := range items {
			if !plain().MatchString(item) {
				return "", fmt.Errorf("%.100q needs quotes, and %s", item, why)
			}
		}
		return strings.Join(items, " "), nil
	}
}

func parse(script, shell string) (*syntax.File, error) {
	language := syntax.LangBash // which is also what sh is on many machines
	switch shell {
	case "csh", "tcsh", "fish":
		return nil, errors.New(shell + " is not a POSIX shell")
	case "zsh":
		language = syntax.LangZsh
	case "mksh":
		language = syntax.LangMirBSDKorn
	case "dash", "ash":
		language = syntax.LangPOSIX
	}
	return syntax.NewParser(syntax.Variant(language), syntax.KeepComments(true)).Parse(strings.NewReader(script), "")
}

// locate returns a writer for each marker of a script, which lies depth scripts deep.
func locate(script, shell string, depth int) (map[int]writer, error) {
	const deepest = 4
	file, err := parse(script, shell)
	if err != nil {
		return nil, err
	}
	writers, inner := map[int]writer{}, map[int]writer{}
	var path []syntax.Node
	syntax.Walk(file, func(node syntax.Node) bool {
		if node == nil {
			path = path[:len(path)-1]
			return true
		}
		path = append(path, node)
		var text string
		switch node := node.(type) {
		case *syntax.Lit:
			text = node.Value
		case *syntax.SglQuoted:
			text = node.Value
		case *syntax.Comment:
			text = node.Text
		case *syntax.Stmt:
			if code, shell := innerScript(script, shell, node); depth < deepest && marker().MatchString(code) {
				found, err := locate(code, shell, depth+1)
				for _, m := range marker().FindAllStringSubmatch(code, -1) {
					if i, _ := strconv.Atoi(m[1]); err == nil {
						inner[i] = found[i]
					} else {
						inner[i] = plainOnly(fmt.Sprint("tess cannot read the inner script: ", err))
					}
				}
			}
		}
		for _, at := range marker().FindAllStringSubmatchIndex(text, -1) {
			i, _ := strconv.Atoi(text[at[2]:at[3]])
			_, after, _ := strings.Cut(script, text[at[0]:at[1]])
			writers[i] = then(inner[i], place{slices.Clone(path), text[:at[0]], after}.write)
		}
		return true
	})
	return writers, nil
}

// then writes what first has written, if there is a first.
func then(first, second writer) writer {
	if first == nil {
		return second
	}
	return func(items []string) (string, error) {
		text, err := first(items)
		if err != nil {
			return "", err
		}
		return second([]string{text})
	}
}

// innerScript returns the script that a statement has a shell read: after -c, on its input, or as a trap.
func innerScript(script, shell string, statement *syntax.Stmt) (code, reader string) {
	call, _ := statement.Cmd.(*syntax.CallExpr)
	if call == nil || len(call.Args) == 0 {
		return "", ""
	}
	words := make([]string, len(call.Args))
	for i, word := range call.Args {
		words[i] = literal(script, word)
	}
	if i := scriptIndex(words); i >= 0 {
		if marker().FindString(words[i]) == words[i] { // as in Fill, the value is the script
			return "", ""
		}
		return words[i], shellOf(words[:i])
	}
	if words[0] == "trap" && len(words) > 2 {
		return words[1], shell
	}
	if at := slices.IndexFunc(words, isShell); at >= 0 {
		operand, _ := shellOptions(words, at+1)
		for _, r := range statement.Redirs {
			if r.Hdoc != nil && operand >= len(words) {
				return document(script, r), shellOf(words)
			}
		}
	}
	return "", ""
}

func document(script string, r *syntax.Redirect) string {
	if isVerbatim(r) {
		return r.Hdoc.Lit()
	}
	return literal(script, &syntax.Word{Parts: []syntax.WordPart{&syntax.DblQuoted{Parts: r.Hdoc.Parts}}})
}

// isVerbatim reports whether a here-document's end mark is quoted, so that nothing in it is expanded.
func isVerbatim(r *syntax.Redirect) bool {
	return r.Word.Lit() == "" || strings.Contains(r.Word.Lit(), `\`)
}
