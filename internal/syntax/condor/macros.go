package condor

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/tess/internal/platform/lazy"
)

// cluster stands for $(Cluster), the task's id, which is not known until the job runs.
const cluster = variableMark + "TESS_TASK" + variableMark

// Macros that refer to each other can grow without bound, so one expansion has a budget.
const (
	maxLookups   = 100_000
	maxDepth     = 200
	maxExpansion = 1 << 20
)

type macro struct {
	name, value, place string
	spent              bool // a queue statement has had it as a variable since
}

// macros holds the variables, whose names ignore case. Values expand when used, not when defined.
type macros struct {
	row     map[string]string // the queue statement's variables, which hide the others
	defined map[string]*macro
	builtIn map[string]string // those of the job that is being queued, which any other hides
	used    map[string]bool
}

// macroKey is the one spelling of a macro's name.
func macroKey(name string) string {
	name = strings.ToLower(name)
	if attribute, ok := strings.CutPrefix(name, "my."); ok {
		return "+" + attribute
	}
	return name
}

var plainReference = lazy.Regexp(`\$\([^()]*\)`)

func (m *macros) define(name, value, place string) *macro {
	key := macroKey(name)
	value = plainReference().ReplaceAllStringFunc(value, func(ref string) string { // a macro may add to its earlier self
		own, fallback, hasFallback := strings.Cut(ref[2:len(ref)-1], ":")
		switch old := m.defined[key]; {
		case macroKey(own) != key || !plainDefault().MatchString(fallback):
		case old != nil && old.value == "" && hasFallback, old == nil && hasFallback && !predefined(key):
			return fallback
		case old != nil && !old.spent && len(old.value) < maxExpansion:
			return old.value
		}
		return ref
	})
	m.defined[key] = &macro{name: name, value: value, place: place}
	return m.defined[key]
}

// predefined reports whether HTCondor has a value for a name that the file does not define.
func predefined(key string) bool {
	return slices.Contains([]string{
		"cluster", "clusterid", "process", "procid", "itemindex", "row", "step", "jobid", "joblistid", "taskid", "node",
		"arch", "opsys", "opsysver", "opsysandver", "opsysmajorver", "islinux", "iswindows", "spool",
		"submit_file", "submit_time", "year", "month", "day",
	}, key)
}

func (m *macros) lookup(name string) (value string, found bool, _ error) {
	key := macroKey(name)
	m.used[key] = true
	if value, ok := m.row[key]; ok {
		return value, true, nil
	}
	if own := m.defined[key]; own != nil && own.spent {
		return "", false, fmt.Errorf("the queue statement at %s has taken the name %s, and left it no value: define it again, or choose another name", own.place, name)
	} else if own != nil {
		return own.value, true, nil
	}
	value, found = m.builtIn[key]
	switch {
	case found || !predefined(key):
		return value, found, nil
	case m.builtIn != nil && strings.HasPrefix(key, "cluster"):
		return "", false, errors.New("HTCondor starts a new cluster when the executable changes, and a task has one number: use a submit file for each executable")
	}
	return "", false, fmt.Errorf("HTCondor's own value of %s is not known here: define it, or choose another name", name)
}

// An expansion is the work of filling in one text.
type expansion struct {
	*macros
	lookups, depth int
}

var errEndless = errors.New("keeps expanding: does it refer to itself?")

// fill replaces the references in a text.
func (m *macros) fill(text string) (string, error) { return (&expansion{macros: m}).expand(text) }

// A badReference is the innermost reference that could not be filled.
type badReference struct {
	text string
	err  error
}

func (b badReference) Error() string { return fmt.Sprintf("%.200s: %v", b.text, b.err) }

var opening = lazy.Regexp(`\$(\$|\w*)\(`)

func (e *expansion) expand(text string) (string, error) {
	e.depth++
	defer func() { e.depth-- }()
	var out strings.Builder
	for {
		at := opening().FindStringSubmatchIndex(text)
		if at == nil {
			return out.String() + text, nil
		}
		function, rest := text[at[2]:at[3]], text[at[1]:]
		if function == "" && strings.HasPrefix(rest, "(") { // a shell's arithmetic
			out.WriteString(text[:at[1]])
			text = rest
			continue
		}
		end := closing(rest)
		if end < 0 {
			return "", badReference{text[at[0]:], errors.New("the bracket is not closed; " + asText)}
		}
		value, err := "", errEndless
		if e.lookups++; e.lookups <= maxLookups && e.depth <= maxDepth && out.Len() <= maxExpansion {
			value, err = e.call(function, rest[:end])
		}
		if errors.As(err, &badReference{}) {
			return "", err
		} else if err != nil {
			return "", badReference{text[at[0] : at[1]+end+1], err}
		}
		out.WriteString(text[:at[0]] + value)
		text = rest[end+1:]
	}
}

// closing finds the bracket that closes one before the text.
func closing(text string) int {
	depth := 0
	for i, r := range text {
		switch r {
		case '(':
			depth++
		case ')':
			if depth--; depth < 0 {
				return i
			}
		}
	}
	return -1
}

const asText = "for text, write $(DOLLAR) in place of the $"

// HTCondor leaves a reference as text if its name or its default has other characters than these.
var (
	plainName    = lazy.Regexp(`^[\w./]+$`)
	plainDefault = lazy.Regexp(`^(?:[\w./$ ,\\:]|\([^)]*\))*$`)
	deepBrackets = lazy.Regexp(`\([^)]*\(`)
	brackets     = lazy.Regexp(`\([^()]*\)`)

	errBrackets = errors.New("HTCondor ends this reference at an inner bracket: move the inner part to a macro of its own")
)

// variable works out $(NAME) or $(NAME:default).
func (e *expansion) variable(body string) (string, error) {
	name, fallback, hasFallback := strings.Cut(body, ":")
	name, err := e.expand(name)
	switch {
	case err != nil:
		return "", err
	case !plainName().MatchString(name):
		return "", errors.New("this is no macro's name; " + asText)
	case !plainDefault().MatchString(brackets().ReplaceAllString(fallback, "")):
		return "", errors.New("HTCondor would leave this as text, since a default may have only letters, digits, spaces and _ . / , : so move the default to a macro of its own")
	case strings.EqualFold(name, "DOLLAR"):
		return "$", nil
	}
	value, found, err := e.lookup(name)
	if err != nil {
		return "", err
	} else if !found && !hasFallback {
		return "", fmt.Errorf("not defined; define it, or write $(%s:) to mean nothing", name)
	}
	deep := deepBrackets().MatchString(fallback)
	fallback, err = e.expand(fallback) // even if it is not needed, so that its macros count as used
	switch {
	case value == "":
		return fallback, err
	case deep:
		return "", errBrackets
	}
	return e.expand(value)
}
