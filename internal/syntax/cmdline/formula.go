package cmdline

import (
	"regexp"
	"slices"
	"strings"
)

const (
	operand  = `[-( ]*(\d+(\.\d+)?|[A-Za-z_]\w*(\.[A-Za-z_]\w*|\[-?\d+\])*)[) ]*`
	operator = `([-+%]|\*\*?|//?)`
	// format leaves out what jq would take for a value, as in {job:1}.
	format = `(![rs])?(:(.?[<>^]\d+[a-z]?|0\d+|\d*\.?\d+[a-z%]))?`
)

var (
	// arithmetic has no effect, so it is of no use as a block of awk, perl or a shell.
	arithmetic = regexp.MustCompile(`^` + operand + `(` + operator + operand + `)*` + format + `$`)
	statement  = regexp.MustCompile(`^ *(printf?|exit|return)\b`)
	loneName   = regexp.MustCompile(`^[- ]*\w+ *$`)
	conversion = regexp.MustCompile(`\b(int|float|str)\(`)
	variable   = regexp.MustCompile(`(?:^|[^\w.:!<>^])([A-Za-z_]\w*)`)
	suffixed   = regexp.MustCompile(`^([A-Za-z_]\w*)[-+*/%:.!\[][^,;\s]+$`)
)

// A Formula is a format or an expression in braces, as {job:04d} and {1000 + job} are.
type Formula struct {
	names []string
	// strict is set where other words are likely to make it code or a title, as in #it{Z + jet}.
	strict bool
}

// formulaOf reads what is inside braces, which may stand in another program's code or in a title.
func formulaOf(inside string, code, title bool) Formula {
	if m := suffixed.FindStringSubmatch(inside); m != nil && !code && (title || !arithmetic.MatchString(inside)) {
		return Formula{names: m[1:]}
	}
	inside = conversion.ReplaceAllString(inside, "(")
	if !arithmetic.MatchString(inside) || statement.MatchString(inside) || code && loneName.MatchString(inside) {
		return Formula{}
	}
	f := Formula{strict: code || title}
	expression, _, _ := strings.Cut(inside, ":")
	for _, m := range variable.FindAllStringSubmatch(expression, -1) {
		f.names = append(f.names, m[1])
	}
	return f
}

// Of returns the known name that the formula works on, or "".
func (f Formula) Of(known []string) (found string) {
	for _, name := range slices.Backward(f.names) {
		if slices.Contains(known, name) {
			found = name
		} else if f.strict {
			return ""
		}
	}
	return found
}
