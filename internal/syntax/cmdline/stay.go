package cmdline

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// CheckStaying refuses a command that would do something else if its program stayed up. Such a program fills in
// the placeholders of each step itself, in its own arguments, and ends a step without ending.
func CheckStaying(words, placeholders []string) error {
	unfilled := func(text, where string) error {
		for _, name := range placeholders {
			if strings.Count(text, name) > strings.Count(text, "$"+name) {
				return fmt.Errorf("%s is filled only in the arguments of the program that stays up, and not in %s", name, where)
			}
		}
		return nil
	}
	err := unfilled(settings(words), "a variable")
	at := scriptIndex(words)
	if err != nil || at < 0 {
		return err
	}
	script := words[at]
	file, unread := parse(script, shellOf(words[:at]))
	if unread != nil {
		return nil //nolint:nilerr // only its own shell can judge it
	}
	stays := slices.ContainsFunc(slices.Collect(syntax.Preorder(file)), isStay)
	if stays && !endsWithStay(file.Stmts) {
		return errors.New("what follows tess.stay in the script does not run for each step")
	}
	for node := range syntax.Preorder(file) {
		switch node := node.(type) {
		case *syntax.CallExpr:
			var args, assigned []string
			for _, word := range node.Args {
				args = append(args, literal(script, word))
			}
			for _, a := range node.Assigns {
				assigned = append(assigned, literal(script, a.Value))
			}
			if len(args) > 0 {
				err = unfilled(settings(args)+strings.Join(assigned, " "), "a variable")
			}
			if err == nil && stays && len(args) > 0 && !isStay(node) && args[0] != ":" {
				err = unfilled(strings.Join(args, " "), "another command")
			}
		case *syntax.DeclClause:
			err = unfilled(source(script, node), "a variable")
		case *syntax.Redirect:
			err = unfilled(literal(script, node.Word)+" "+literal(script, node.Hdoc), "a redirection")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// settings joins the assignments that a command gives to env.
func settings(words []string) (text string) {
	toEnv := false
	for _, word := range words {
		if strings.HasPrefix(word, "-") {
			continue
		} else if toEnv && strings.Contains(word, "=") {
			text += word + " "
		} else {
			toEnv = path.Base(word) == "env"
		}
	}
	return text
}

func isStay(node syntax.Node) bool {
	call, ok := node.(*syntax.CallExpr)
	return ok && slices.ContainsFunc(call.Args, func(w *syntax.Word) bool { return strings.TrimPrefix(w.Lit(), "-m") == "tess.stay" })
}

// endsWithStay reports whether tess.stay is the last thing that some statements do, unless it fails.
func endsWithStay(statements []*syntax.Stmt) bool {
	if len(statements) == 0 || statements[len(statements)-1].Background {
		return false
	}
	switch last := statements[len(statements)-1].Cmd.(type) {
	case *syntax.BinaryCmd:
		return last.Op == syntax.OrStmt && endsWithStay([]*syntax.Stmt{last.X}) || endsWithStay([]*syntax.Stmt{last.Y})
	case *syntax.Block:
		return endsWithStay(last.Stmts)
	case *syntax.Subshell:
		return endsWithStay(last.Stmts)
	case *syntax.TimeClause:
		return last.Stmt != nil && endsWithStay([]*syntax.Stmt{last.Stmt})
	case *syntax.CaseClause:
		return slices.ContainsFunc(last.Items, func(item *syntax.CaseItem) bool { return endsWithStay(item.Stmts) })
	case *syntax.IfClause:
		for ; last != nil; last = last.Else {
			if endsWithStay(last.Then) {
				return true
			}
		}
		return false
	default:
		return isStay(last)
	}
}
