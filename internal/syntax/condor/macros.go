package condor

import (
	"fmt"
	"go/ast"
	goparser "go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// cluster stands for $(Cluster), the task's id, which is not known until the job runs.
// Text files cannot contain it.
const cluster = "\x00"

// Macros that refer to each other can grow without bound, so one expansion has a budget.
const (
	maxLookups   = 1000
	maxExpansion = 1 << 20
)

type macro struct{ name, value, place string }

// macros holds the variables, whose names ignore case. Values expand when used, not when defined.
type macros struct {
	defined map[string]*macro
	job     map[string]string // the queue statement's variables, which hide the others
	used    map[string]bool
}

func (m *macros) define(name, value, place string) *macro {
	key := canonical(name)
	value = reference.ReplaceAllStringFunc(value, func(ref string) string { // a macro may add to its earlier self
		own, fallback, hasFallback := strings.Cut(strings.TrimSuffix(strings.TrimPrefix(ref, "$("), ")"), ":")
		switch old := m.defined[key]; {
		case !strings.EqualFold(own, name):
		case old != nil && len(old.value) < maxExpansion:
			return old.value
		case old == nil && hasFallback:
			return fallback
		}
		return ref
	})
	m.defined[key] = &macro{name, value, place}
	return m.defined[key]
}

func (m *macros) lookup(name string) (string, bool) {
	if m.used == nil {
		m.used = map[string]bool{}
	}
	m.used[strings.ToLower(name)] = true
	if value, ok := m.job[canonical(name)]; ok {
		return value, true
	}
	if found := m.defined[canonical(name)]; found != nil {
		return found.value, true
	}
	return "", false
}

var reference = regexp.MustCompile(`\$(\$|\w*)\(([^()]*)\)`)

// expand replaces references from the innermost outwards.
func (m *macros) expand(text string) (string, error) {
	const dollar = "\x00$\x00" // keeps $(DOLLAR) from starting a reference
	for lookups := 0; strings.Contains(text, "$"); lookups++ {
		at := reference.FindStringSubmatchIndex(text)
		if at == nil {
			break
		}
		ref, function, argument := text[at[0]:at[1]], text[at[2]:at[3]], strings.TrimSpace(text[at[4]:at[5]])
		if lookups > maxLookups || len(text) > maxExpansion {
			return "", fmt.Errorf("%s keeps expanding: does it refer to itself?", ref)
		}
		value := dollar
		if function != "" || !strings.EqualFold(argument, "DOLLAR") {
			var err error
			if value, err = m.call(function, argument, ref); err != nil {
				return "", fmt.Errorf("%s: %w", ref, err)
			}
		}
		text = text[:at[0]] + value + text[at[1]:]
	}
	return strings.ReplaceAll(text, dollar, "$"), nil
}

var (
	pathFunction = regexp.MustCompile(`^F[pnx]+$`)
	intFormat    = regexp.MustCompile(`^%0?\d{0,2}d$`)
)

func (m *macros) call(function, argument, ref string) (string, error) {
	switch function {
	case "":
		name, fallback, hasFallback := strings.Cut(argument, ":")
		if value, ok := m.lookup(name); ok && (value != "" || !hasFallback) {
			return value, nil
		}
		if !hasFallback {
			return "", fmt.Errorf("not defined; define it, or write $(%s:) to mean nothing", name)
		}
		return fallback, nil
	case "ENV":
		name, fallback, hasFallback := strings.Cut(argument, ":")
		if value, ok := os.LookupEnv(name); ok {
			return value, nil
		}
		if !hasFallback {
			return "", fmt.Errorf("%s is not in the environment", name)
		}
		return fallback, nil
	case "BASENAME":
		function = "Fnx"
	case "DIRNAME":
		function = "Fp"
	}
	if function != "INT" && !pathFunction.MatchString(function) {
		return "", fmt.Errorf("not supported; the functions are $ENV, $INT, $BASENAME, $DIRNAME and $F with p, n and x")
	}
	subject, format, hasFormat := strings.Cut(argument, ",")
	if value, ok := m.lookup(strings.TrimSpace(subject)); ok {
		if strings.Contains(value, "$(") || reference.MatchString(value) {
			// Hand the value back to expand, which keeps the budget.
			return strings.Replace(ref, "("+subject, "("+value, 1), nil
		}
		subject = value
	}
	if function != "INT" && hasFormat {
		return "", fmt.Errorf("a second argument is not supported")
	} else if function != "INT" {
		return pathParts(subject, function), nil
	}
	format = strings.TrimSpace(format)
	if !hasFormat {
		format = "%d"
	}
	if n, ok := arithmetic(subject); ok && intFormat.MatchString(format) {
		return fmt.Sprintf(format, n), nil
	}
	return "", fmt.Errorf("only whole numbers with + - * / %% and formats like %%04d are supported")
}

func pathParts(path, letters string) string {
	dir, base := filepath.Split(path)
	ext := filepath.Ext(base)
	if ext == base { // as in .bashrc
		ext = ""
	}
	if strings.Contains(letters, "p") && strings.Contains(letters, "x") {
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
