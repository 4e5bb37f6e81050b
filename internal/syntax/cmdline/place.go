package cmdline

import (
	"fmt"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// place is where a placeholder stands in a script.
type place struct {
	path   []syntax.Node // from the script down to the text that holds it
	before string        // that text up to the placeholder
	after  string        // the rest of the script
}

// up returns the node so many levels above the text, or nil.
func (p place) up(levels int) syntax.Node {
	if levels >= len(p.path) {
		return nil
	}
	return p.path[len(p.path)-1-levels]
}

// write is a writer.
func (p place) write(items []string) (string, error) {
	text, err := p.quote(items)
	for i, node := range slices.Backward(p.path) {
		switch node := node.(type) {
		case *syntax.CmdSubst:
			if _, quoted := p.path[i-1].(*syntax.DblQuoted); node.Backquotes && quoted {
				text = escape(text, "\\`$\"")
			} else if node.Backquotes {
				text = escape(text, "\\`$")
			}
		case *syntax.Redirect:
			if p.path[i+1] == syntax.Node(node.Hdoc) && p.ends(node, text) {
				return "", fmt.Errorf("%.100q would end the here-document", text)
			}
		}
	}
	return text, err
}

// ends reports whether text makes a line of a here-document read as its end mark.
func (p place) ends(r *syntax.Redirect, text string) bool {
	start := p.before[strings.LastIndexByte(p.before, '\n')+1:]
	rest, _, _ := strings.Cut(p.after, "\n")
	end := literal("", r.Word)
	return slices.ContainsFunc(strings.Split(start+text+rest, "\n"), func(line string) bool { return strings.TrimLeft(line, "\t") == end })
}

// quote writes the items for the innermost quoting.
func (p place) quote(items []string) (string, error) {
	joined := strings.Join(items, " ")
	switch text := p.up(0).(type) {
	case *syntax.Comment:
		return strings.ReplaceAll(joined, "\n", " "), nil
	case *syntax.SglQuoted:
		if text.Dollar {
			return "'" + Quote(joined) + "$'", nil
		}
		inside := singleQuoted(joined)
		return inside[1 : len(inside)-1], nil
	}
	// After $name the value must not pass for more of the name, and after a backslash it must not be escaped.
	level, afterName := 1, false
	if parameter, ok := p.up(1).(*syntax.ParamExp); ok && parameter.Short {
		level, afterName = 2, true
	}
	dangling := (len(p.before)-len(strings.TrimRight(p.before, `\`)))%2 == 1
	lead := func(endName, endEscape string) string {
		switch {
		case afterName:
			return endName
		case dangling:
			return endEscape
		}
		return ""
	}
	switch p.up(level).(type) {
	case *syntax.DblQuoted:
		return lead(`""`, `\`) + escape(joined, "\\`$\""), nil
	case *syntax.Word:
	default:
		return plainOnly("it is part of a name")(items)
	}
	word, hasFields := p.up(level), false
	switch parent := p.up(level + 1).(type) {
	case *syntax.Redirect:
		if word == syntax.Node(parent.Hdoc) && isVerbatim(parent) {
			return joined, nil
		} else if word == syntax.Node(parent.Hdoc) {
			return lead("${0+}", `\`) + escape(joined, "\\`$"), nil
		}
	case *syntax.ParamExp:
		if parent.Exp != nil && word == syntax.Node(parent.Exp.Word) || parent.Repl != nil && word != parent.Index {
			return lead("", "\n") + `"` + escape(joined, "\\`$\"") + `"`, nil
		}
		return plainOnly("it is an index")(items)
	case *syntax.ArithmExp, *syntax.ArithmCmd, *syntax.BinaryArithm, *syntax.UnaryArithm, *syntax.ParenArithm, *syntax.CStyleLoop, *syntax.LetClause:
		if !number().MatchString(joined) && !syntax.ValidName(joined) {
			return "", fmt.Errorf("%.100q is not a number, and stands in arithmetic", joined)
		}
		return joined, nil
	case *syntax.CallExpr, *syntax.WordIter, *syntax.ArrayElem:
		hasFields = true
	}
	if !hasFields {
		items = []string{joined}
	}
	redirects := strings.HasPrefix(p.after, ">") || strings.HasPrefix(p.after, "<") // before which a number is a descriptor
	quoted := make([]string, len(items))
	for i, item := range items {
		quoted[i] = Quote(item)
		if quoted[i] == item && (redirects || !plain().MatchString(item)) {
			quoted[i] = singleQuoted(item)
		}
	}
	return lead(`""`, "\n") + strings.Join(quoted, " "), nil
}

// escape puts a backslash before each of the special characters.
func escape(text, special string) string {
	var out strings.Builder
	for i := range len(text) {
		if strings.IndexByte(special, text[i]) >= 0 {
			out.WriteByte('\\')
		}
		out.WriteByte(text[i])
	}
	return out.String()
}
