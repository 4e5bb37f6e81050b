package condor

import (
	"errors"
	"fmt"
	"go/ast"
	goparser "go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.org/tess/internal/platform/lazy"
)

var (
	pathFunction = lazy.Regexp(`^F[pnx]+$`)
	intFormat    = lazy.Regexp(`^%0?\d{0,2}d$`)
)

// call works out $FUNCTION(body).
func (e *expansion) call(function, body string) (string, error) {
	switch {
	case function == "":
		return e.variable(body)
	case function == "ENV":
		return e.environment(body)
	case function == "INT":
		return e.integer(body)
	case function == "BASENAME":
		return e.path(body, "nx")
	case function == "DIRNAME":
		return e.path(body, "p")
	case pathFunction().MatchString(function):
		return e.path(body, function)
	}
	return "", errors.New("not supported; the functions are $ENV, $INT, $BASENAME, $DIRNAME and $F with p, n and x")
}

func (e *expansion) environment(body string) (string, error) {
	name, fallback, hasFallback := strings.Cut(body, ":")
	value, ok := os.LookupEnv(name)
	switch {
	case strings.Contains(name, "(") || ok && strings.Contains(fallback, "("):
		return "", errBrackets
	case ok:
		return e.expand(value)
	case hasFallback:
		return e.expand(fallback)
	}
	return "", fmt.Errorf("%s is not in the environment", name)
}

// subject is what a function works on: the value of the macro that text names, or else the text.
func (e *expansion) subject(text string) (string, error) {
	value, ok, err := e.lookup(text)
	if err != nil {
		return "", err
	} else if ok {
		text = value
	} else if macroKey(text) == "item" {
		return "", errors.New("the queue statement has no variable of that name")
	}
	return e.expand(text)
}

func (e *expansion) integer(body string) (string, error) {
	body, err := e.expand(body)
	if err != nil {
		return "", err
	}
	name, format, hasFormat := strings.Cut(body, ",")
	text, err := e.subject(strings.TrimSpace(name))
	if err != nil {
		return "", err
	} else if strings.Contains(text, cluster) {
		return "", errors.New("$(Cluster) is not known until the task has its id, so nothing can be worked out from it")
	}
	if format = strings.TrimSpace(format); !hasFormat {
		format = "%d"
	}
	if n, ok := arithmetic(text); ok && intFormat().MatchString(format) {
		return fmt.Sprintf(format, n), nil
	}
	return "", errors.New("only whole numbers with + - * / % and formats like %04d are supported")
}

func (e *expansion) path(body, letters string) (string, error) {
	switch {
	case strings.Contains(body, ","):
		return "", errors.New("a second argument is not supported")
	case strings.ContainsAny(body, "( \t"):
		return "", errors.New("HTCondor takes only a macro's name here, as in $Fn(file)")
	}
	path, err := e.subject(body)
	return pathParts(unquote(path), letters), err
}

// unquote drops the quotes that HTCondor drops from a path: any pair, and then a double quote that opens it.
func unquote(path string) string {
	if n := len(path); n > 1 && path[0] == path[n-1] && strings.Contains(`"'`, path[:1]) {
		path = path[1 : n-1]
	}
	if rest, ok := strings.CutPrefix(path, `"`); ok {
		return strings.TrimSuffix(rest, `"`)
	}
	return path
}

func pathParts(path, letters string) string {
	dir, base := filepath.Split(path)
	ext := filepath.Ext(base)
	if ext == base { // as in .bashrc
		ext = ""
	}
	if dir != "" && strings.Contains(letters, "p") && strings.Contains(letters, "x") {
		return path
	}
	var out string
	for i, part := range []string{dir, strings.TrimSuffix(base, ext), ext} {
		if strings.Contains(letters, "pnx"[i:i+1]) {
			out += part
		}
	}
	return out
}

// arithmetic works out an expression of whole numbers, which HTCondor writes as Go does.
func arithmetic(text string) (int64, bool) {
	if n, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64); err == nil { // 08 is no Go
		return n, true
	}
	expr, err := goparser.ParseExpr(text)
	n, ok := evaluate(expr)
	return n, ok && err == nil
}

func evaluate(expr ast.Expr) (int64, bool) {
	switch e := expr.(type) {
	case *ast.BasicLit:
		n, err := strconv.ParseInt(e.Value, 10, 64)
		return n, err == nil
	case *ast.UnaryExpr:
		n, ok := evaluate(e.X)
		return -n, ok && e.Op == token.SUB
	case *ast.ParenExpr:
		return evaluate(e.X)
	case *ast.BinaryExpr:
		x, okX := evaluate(e.X)
		y, okY := evaluate(e.Y)
		switch {
		case !okX || !okY:
		case e.Op == token.ADD:
			return x + y, true
		case e.Op == token.SUB:
			return x - y, true
		case e.Op == token.MUL:
			return x * y, true
		case e.Op == token.QUO && y != 0:
			return x / y, true
		case e.Op == token.REM && y != 0:
			return x % y, true
		}
	}
	return 0, false
}
