package cmdline

import (
	"slices"
	"strings"

	"example.org/tess/internal/platform/lazy"
)

// These follow Python's f-strings, from which people bring the habit.
const (
	operand  = `[-+~( ]*(\.?\d[\w.]*|[A-Za-z_]\w*)([) ]|\.[A-Za-z_]\w*(\([^()]*\))?|\[-?\d+\])*`
	operator = `([-+%^&|]|\*\*?|//?|<<|>>| (if|else) )`
	format   = `(= *)?(![rsa])?(:%?(.?[<>^=])?[-+ ]?#?\d*[,_]?(\.\d+)?[A-Za-z%]?)? *`
)

var (
	// arithmetic has no effect, so it is of no use as a block of awk, perl or a shell.
	arithmetic = lazy.Regexp(`^` + operand + `(` + operator + operand + `)*` + format + `$`)
	statement  = lazy.Regexp(`^ *(printf?|exit|return)\b`)
	loneName   = lazy.Regexp(`^[- ]*\w+ *$`)
	function   = lazy.Regexp(`\b(int|float|str|abs|round|min|max|pow|len|hex)\(`)
	anyCall    = lazy.Regexp(`(^|[-+*/%( ])('[^']*'\.|"[^"]*"\.)?[A-Za-z_]\w*\(`)
	wildcard   = lazy.Regexp(`^\w+\.[*+]`)
	variable   = lazy.Regexp(`(?:^|[^\w.])([A-Za-z_]\w*)`)
	suffixed   = lazy.Regexp(`^([A-Za-z_]\w*)[-+*/%:.!\[][^,;\s]+$`)
	yamlPair   = lazy.Regexp(`^ *[\w.-]+: ([01]|\d*\.\d+|[A-Za-z])? *$`) // but for a value that could be a width
	jqPair     = lazy.Regexp(`^ *\w+: ?-?(0|[1-9]\d*|\d*\.\d+) *$`)
)

// A setting is what braces stand in.
type setting struct {
	code  bool // what may be the code of a program that has braces of its own
	jq    bool // and that program may be jq
	title bool // what may be a title, or the name of a file
	tex   bool // what can only be a title, since the braces belong to a ^, or to a command of TeX or TLatex
}

// A Formula is a format or an expression in braces, as {job:04d} and {1000 + job} are.
type Formula struct {
	setting
	lead  string // a name that starts it and has more joined on
	names []string
	sum   bool // it has nothing that is out of place in a title
}

func formulaOf(inside string, in setting) Formula {
	f := Formula{setting: in, sum: !strings.ContainsAny(inside, "*%:!")}
	if m := suffixed().FindStringSubmatch(inside); m != nil && !in.code && !wildcard().MatchString(inside) {
		f.lead = m[1]
	}
	if statement().MatchString(inside) {
		return f
	}
	if function().MatchString(inside) {
		inside = strings.ReplaceAll(function().ReplaceAllString(inside, "("), ",", "+")
	}
	if !in.code && !in.tex && anyCall().MatchString(inside) {
		inside = strings.ReplaceAll(anyCall().ReplaceAllString(anyCall().ReplaceAllString(inside, "$1("), "$1("), ",", "+")
	}
	if !arithmetic().MatchString(inside) || yamlPair().MatchString(inside) ||
		in.code && (loneName().MatchString(inside) || in.jq && jqPair().MatchString(inside)) {
		return f
	}
	if end := strings.IndexAny(inside, ":!"); end >= 0 {
		inside = inside[:end]
	}
	for _, m := range variable().FindAllStringSubmatch(inside, -1) {
		f.names = append(f.names, m[1])
	}
	return f
}

// Of returns the known name that the formula works on, or has a slip for, or "".
// In code and in TeX, other words show that it is no formula, as in #it{Z + jet}.
func (f Formula) Of(known []string) string {
	isKnown := func(name string) bool { return slices.Contains(known, name) }
	counts := func(name string) bool { return slices.Contains(known, name) && (name == "job" || name == "slice") }
	names := slices.Clone(f.names)
	for i, name := range names {
		if near := Resembled(name, known); counts(near) || near != "" && !f.title && !f.tex { // N_{jets+1} is no slip for a label jet
			names[i] = near
		}
	}
	if f.tex && f.sum { // labels are the words of titles too, as in #sigma_{0-jet}
		isKnown = counts
	}
	if isKnown(f.lead) {
		return f.lead
	}
	if (f.code || f.tex) && slices.ContainsFunc(names, func(name string) bool { return !isKnown(name) }) {
		return ""
	}
	if i := slices.IndexFunc(names, isKnown); i >= 0 {
		return names[i]
	}
	return ""
}
