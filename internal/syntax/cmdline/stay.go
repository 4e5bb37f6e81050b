package cmdline

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

var exportsAll = regexp.MustCompile(`\bset\s+(-[a-z]*a|.*-o\s+allexport)`)

// CheckStaying refuses a command that would do something else if its program stayed up. Such a program fills in
// the placeholders of each step itself, in its own arguments, and ends a step without ending.
// exported names the variables that it starts with.
func CheckStaying(words, placeholders, exported []string) error {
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
	stays := slices.DeleteFunc(slices.Collect(syntax.Preorder(file)), func(n syntax.Node) bool { return !isStay(n) })
	if len(stays) > lastStays(file.Stmts) {
		return errors.New("what follows tess.stay in the script does not run for each step")
	}
	held := variablesOf(script, file, placeholders)
	spelt := func(node syntax.Node) string { return held.spelt(script, node) }
	for _, name := range slices.Sorted(maps.Keys(held)) {
		if slices.Contains(exported, name) || exportsAll.MatchString(script) {
			return unfilled(held[name], "a variable")
		}
	}
	for node := range syntax.Preorder(file) {
		switch node := node.(type) {
		case *syntax.CaseClause:
			err = unfilled(spelt(node.Word), "a test")
		case *syntax.CmdSubst:
			err = unfilled(spelt(node), "what the shell works out")
		case *syntax.TestClause, *syntax.ArithmCmd, *syntax.LetClause, *syntax.ArithmExp:
			text := spelt(node)
			for inner := range syntax.Preorder(node) { // arithmetic needs no $
				if word, ok := inner.(*syntax.Lit); ok {
					text += " " + held[word.Value]
				}
			}
			err = unfilled(text, "what the shell works out")
		case *syntax.ParamExp:
			if node.Exp != nil || node.Repl != nil || node.Slice != nil || node.Length {
				err = unfilled(spelt(node), "what the shell works out")
			}
		case *syntax.CallExpr:
			var args, assigned []string
			for _, word := range node.Args {
				args = append(args, literal(script, word))
			}
			for _, a := range node.Assigns {
				assigned = append(assigned, spelt(a))
			}
			if len(args) == 0 {
				break
			}
			for i := 1; i < len(args) && args[0] == "export"; i++ {
				name, _, _ := strings.Cut(args[i], "=")
				assigned = append(assigned, spelt(node.Args[i]), held[name])
			}
			err = unfilled(settings(args)+strings.Join(assigned, " "), "a variable")
			if err == nil && (len(stays) > 0 && !isStay(node) && args[0] != ":" || slices.Contains([]string{"[", "test", "cd", "let"}, args[0])) {
				err = unfilled(spelt(node), "another command")
			}
		case *syntax.DeclClause:
			text := spelt(node)
			for _, a := range node.Args {
				if a.Name != nil {
					text += " " + held[a.Name.Value]
				}
			}
			err = unfilled(text, "a variable")
		case *syntax.Redirect:
			text := spelt(node.Word)
			if node.Hdoc != nil {
				text += " " + spelt(node.Hdoc)
			}
			err = unfilled(text, "a redirection")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// variables has, for each of a script's own, the placeholders that it is given anywhere.
type variables map[string]string

func variablesOf(script string, file *syntax.File, placeholders []string) variables {
	held := variables{}
	for more := true; more; {
		more = false
		for node := range syntax.Preorder(file) {
			var name *syntax.Lit
			switch node := node.(type) {
			case *syntax.Assign:
				name = node.Name
			case *syntax.WordIter:
				name = node.Name
			}
			for i := 0; name != nil && i < len(placeholders); i++ {
				if holds(held.spelt(script, node), placeholders[i]) && !holds(held[name.Value], placeholders[i]) {
					held[name.Value], more = held[name.Value]+" "+placeholders[i], true
				}
			}
		}
	}
	return held
}

// spelt is a node's text, with what the variables in it hold.
func (held variables) spelt(script string, node syntax.Node) string {
	text := source(script, node)
	for inner := range syntax.Preorder(node) {
		if use, ok := inner.(*syntax.ParamExp); ok && use.Param != nil {
			text += " " + held[use.Param.Value]
		}
	}
	return text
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

// lastStays counts the calls of tess.stay that are the last thing that some statements do, unless they fail.
func lastStays(statements []*syntax.Stmt) (n int) {
	if len(statements) == 0 || statements[len(statements)-1] == nil || statements[len(statements)-1].Background {
		return 0
	}
	switch last := statements[len(statements)-1].Cmd.(type) {
	case *syntax.BinaryCmd:
		if last.Op == syntax.OrStmt {
			n = lastStays([]*syntax.Stmt{last.X})
		}
		return n + lastStays([]*syntax.Stmt{last.Y})
	case *syntax.Block:
		return lastStays(last.Stmts)
	case *syntax.Subshell:
		return lastStays(last.Stmts)
	case *syntax.TimeClause:
		return lastStays([]*syntax.Stmt{last.Stmt})
	case *syntax.CaseClause:
		for _, item := range last.Items {
			n += lastStays(item.Stmts)
		}
	case *syntax.IfClause:
		for ; last != nil; last = last.Else {
			n += lastStays(last.Then)
		}
	default:
		if isStay(last) {
			n = 1
		}
	}
	return n
}
