// Package cmdline fills the placeholders of a task's command, and holds all that tess knows of shells:
// how words are quoted and split, which word of a command is a script, and how a value stays text in one.
package cmdline

import (
	"errors"
	"fmt"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"example.org/tess/internal/platform/lazy"
)

// Quote writes text as one word of a POSIX shell.
func Quote(text string) string {
	if quoted, err := syntax.Quote(text, syntax.LangPOSIX); err == nil {
		return quoted
	}
	return singleQuoted(text) // POSIX has no escapes for control characters, but takes them as they are in quotes
}

func singleQuoted(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// Join writes a command as it would be typed. Options with = and placeholders need no quotes.
func Join(words []string) string {
	harmless := strings.NewReplacer("=", "_", "{", "_", "}", "_")
	quoted := make([]string, len(words))
	for i, word := range words {
		bare := harmless.Replace(word)
		expands := strings.Contains(word, "{") && (strings.Contains(word, ",") || strings.Contains(word, ".."))
		quoted[i] = word
		if Quote(bare) != bare || expands || i == 0 && strings.Contains(word, "=") {
			quoted[i] = Quote(word)
		}
	}
	return strings.Join(quoted, " ")
}

var leadingComments = lazy.Regexp(`^(\s|#.*)*`)

// Split divides one command into words as a shell would. It refuses what only a shell could run.
// Nothing is expanded: $NAME, ~ and patterns stay as they are.
func Split(text string) ([]string, error) {
	// After a first word of ours, none of the user's is a keyword or an assignment.
	script := ": " + leadingComments().ReplaceAllString(text, "")
	file, err := syntax.NewParser().Parse(strings.NewReader(script), "")
	if failure, ok := errors.AsType[syntax.ParseError](err); ok {
		return nil, fmt.Errorf("cannot split %q into words: %s; quote it as you would for a shell", text, failure.Text)
	} else if err != nil {
		return nil, fmt.Errorf("cannot split %q into words: %w", text, err)
	}
	statement := file.Stmts[0]
	call, simple := statement.Cmd.(*syntax.CallExpr)
	switch {
	case len(file.Stmts) > 1:
		return nil, needsShell(fmt.Sprintf("a second command, %q,", source(script, file.Stmts[1])))
	case len(statement.Redirs) > 0:
		return nil, needsShell(fmt.Sprintf("%q", statement.Redirs[0].Op.String()))
	case !simple || statement.Background:
		return nil, needsShell(fmt.Sprintf("%q", strings.TrimSpace(text)))
	}
	var words []string
	for _, word := range call.Args[1:] {
		for node := range syntax.Preorder(word) {
			switch node.(type) {
			case *syntax.CmdSubst, *syntax.ProcSubst:
				return nil, needsShell(fmt.Sprintf("%q", source(script, node)))
			}
		}
		for _, part := range word.Parts {
			if bare, ok := part.(*syntax.Lit); ok && strings.ContainsAny(bare.Value, "\u00a0\u202f") {
				return nil, fmt.Errorf("%q has a no-break space, which does not divide words: type a plain one, or put it in quotes", bare.Value)
			}
		}
		words = append(words, literal(script, word))
	}
	return words, nil
}

func needsShell(what string) error {
	return errors.New(what + " needs a shell, and none is involved unless you name one: write sh -c '...'")
}

func source(text string, node syntax.Node) string {
	return text[min(int(node.Pos().Offset()), len(text)):min(int(node.End().Offset()), len(text))]
}

// literal is a word of text without its quotes and escapes. Expansions stay as they were written.
func literal(text string, word *syntax.Word) string {
	if word == nil {
		return ""
	}
	var out strings.Builder
	var add func(parts []syntax.WordPart, quoted bool)
	add = func(parts []syntax.WordPart, quoted bool) {
		for _, part := range parts {
			switch part := part.(type) {
			case *syntax.Lit:
				out.WriteString(unescape(part.Value, quoted))
			case *syntax.SglQuoted:
				out.WriteString(part.Value)
			case *syntax.DblQuoted:
				add(part.Parts, true)
			default:
				out.WriteString(source(text, part))
			}
		}
	}
	add(word.Parts, false)
	return out.String()
}

func unescape(text string, quoted bool) string {
	var out strings.Builder
	for i := 0; i < len(text); i++ {
		if text[i] == '\\' && i+1 < len(text) && (!quoted || strings.IndexByte("\\$`\"", text[i+1]) >= 0) {
			i++
		}
		out.WriteByte(text[i])
	}
	return out.String()
}
