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
// No variable may be given a placeholder, so none has to be followed.
func CheckStaying(words, placeholders []string) error {
	unfilled := func(text, where string) error {
		for _, name := range placeholders {
			if holds(text, name) {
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
	stays := count(file, isStay)
	if stays > (ending{counts: isStay}).of(file.Stmts) {
		return errors.New("what follows tess.stay in the script does not run for each step")
	}
	for node := range syntax.Preorder(file) {
		switch node := node.(type) {
		case *syntax.Assign, *syntax.WordIter:
			err = unfilled(source(script, node), "a variable")
		case *syntax.CaseClause:
			err = unfilled(source(script, node.Word), "a test")
		case *syntax.CmdSubst, *syntax.TestClause, *syntax.ArithmCmd, *syntax.LetClause, *syntax.ArithmExp, *syntax.ParamExp:
			err = unfilled(source(script, node), "what the shell works out")
		case *syntax.CallExpr:
			var args []string
			for _, word := range node.Args {
				args = append(args, literal(script, word))
			}
			switch err = unfilled(settings(args), "a variable"); {
			case err != nil || len(args) == 0 || args[0] == ":":
			case slices.Contains([]string{"export", "readonly", "local", "set"}, args[0]):
				err = unfilled(source(script, node), "a variable")
			case stays > 0 && !isStay(node) || slices.Contains([]string{"[", "test", "cd", "let"}, args[0]):
				err = unfilled(source(script, node), "another command")
			}
		case *syntax.Redirect:
			text := source(script, node.Word)
			if node.Hdoc != nil {
				text += " " + source(script, node.Hdoc)
			}
			err = unfilled(text, "a redirection")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func count(file *syntax.File, counts func(syntax.Node) bool) (n int) {
	for node := range syntax.Preorder(file) {
		if counts(node) {
			n++
		}
	}
	return n
}

func holds(text, placeholder string) bool {
	return strings.Count(text, placeholder) > strings.Count(text, "$"+placeholder)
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

// An ending finds the commands of some kind that are the last thing that a script does, unless they fail.
type ending struct {
	counts func(syntax.Node) bool
}

func (e ending) of(statements []*syntax.Stmt) (n int) {
	if len(statements) == 0 || statements[len(statements)-1] == nil || statements[len(statements)-1].Background {
		return 0
	}
	switch last := statements[len(statements)-1].Cmd.(type) {
	case *syntax.BinaryCmd:
		if last.Op == syntax.OrStmt {
			n = e.of([]*syntax.Stmt{last.X})
		}
		return n + e.of([]*syntax.Stmt{last.Y})
	case *syntax.Block:
		return e.of(last.Stmts)
	case *syntax.Subshell:
		return e.of(last.Stmts)
	case *syntax.TimeClause:
		return e.of([]*syntax.Stmt{last.Stmt})
	case *syntax.CaseClause:
		for _, item := range last.Items {
			n += e.of(item.Stmts)
		}
	case *syntax.IfClause:
		for ; last != nil; last = last.Else {
			n += e.of(last.Then)
		}
	default:
		if e.counts(last) {
			n = 1
		}
	}
	return n
}
