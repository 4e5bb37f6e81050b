// Package condor reads HTCondor submit files. It takes the common keywords and every queue form,
// and refuses the rest by name: a keyword that is silently dropped changes what a job does.
package condor

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/internal/platform/lazy"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/textfile"
)

const (
	// MaxJobs bounds the jobs that one submit file may queue.
	MaxJobs     = 1_000_000
	maxIncludes = 100
)

// File is a submit file with its macros and queue statements expanded.
type File struct {
	Name  string // batch_name
	Jobs  []Job
	Notes []string // keywords that were accepted but work differently here
}

// Read parses a submit file. As in HTCondor, the paths in it are relative to dir, the directory
// that the user submits from.
func Read(path, dir string) (*File, error) {
	p := &parser{dir: dir, macros: macros{defined: map[string]*macro{}, used: map[string]bool{}}}
	if err := p.include(path); err != nil {
		return nil, err
	}
	if len(p.file.Jobs) == 0 {
		return nil, fmt.Errorf("%s queues no jobs: it needs a queue statement with at least one item", path)
	}
	// Only now is it known which unknown names were the user's own macros.
	for _, m := range p.assigned {
		if !p.macros.used[macroKey(m.name)] {
			p.refuse(m, unsupported(m.name))
		}
	}
	return &p.file, errors.Join(p.refusals...)
}

type parser struct {
	dir      string
	macros   macros
	assigned []*macro // those that are not keywords
	includes int
	cluster  jobCluster
	file     File
	refusals []error
	refused  []*macro
}

// refuse records a problem once, so that the user sees every unsupported keyword in one go.
func (p *parser) refuse(m *macro, err error) {
	if !slices.Contains(p.refused, m) {
		p.refused = append(p.refused, m)
		p.refusals = append(p.refusals, fmt.Errorf("%s: %s: %w", m.place, m.name, err))
	}
}

func (p *parser) note(text string) {
	if !slices.Contains(p.file.Notes, text) {
		p.file.Notes = append(p.file.Notes, text)
	}
}

func unsupported(name string) error {
	if near := textfile.Nearest(name, slices.Sorted(maps.Keys(keywords()))); near != "" {
		return fmt.Errorf("not supported; did you mean %s?", near)
	}
	return errors.New("not supported, and not used as a macro; remove the line")
}

// source yields a file's statements, without comments and with continued lines joined.
type source struct {
	path  string
	lines []string
	read  int
	blank int  // the first empty line, if any has been read
	start int  // the line on which the last statement began
	rows  bool // it is a file of items, which has no comments
}

func (s *source) next() (statement string, ok bool) {
	for s.read < len(s.lines) {
		line := strings.TrimSpace(s.lines[s.read])
		s.read++
		if line == "" {
			s.blank = cmp.Or(s.blank, s.read)
		}
		if line == "" && ok {
			break
		} else if line == "" || strings.HasPrefix(line, "#") && !s.rows {
			continue
		}
		if !ok {
			s.start, ok = s.read, true
		}
		line, continued := strings.CutSuffix(line, `\`)
		statement += line
		if !continued {
			break
		}
	}
	return statement, ok
}

func (s *source) place() string { return fmt.Sprintf("%s:%d", s.path, s.start) }

var (
	assignment = lazy.Regexp(`^(\+?[\w.]+)[\s\p{Zs}]*=[\s\p{Zs}]*(.*)$`)
	macroName  = lazy.Regexp(`^[A-Za-z_][\w.]*$`)
	directive  = lazy.Regexp(`(?i)^(queue|include|if|elif|else|endif)\b[\s\p{Zs}]*(.*)$`)
)

func (p *parser) include(path string) error {
	p.includes++
	if p.includes > maxIncludes {
		return fmt.Errorf("more than %d includes: does %s include itself?", maxIncludes, path)
	}
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	src := &source{path: path, lines: strings.Split(string(text), "\n")}
	var open branches
	for statement, ok := src.next(); ok; statement, ok = src.next() {
		place := src.place()
		if err := p.statement(statement, src, &open); err != nil {
			return errors.Join(append(p.refusals, fmt.Errorf("%s: %w", place, err))...)
		}
	}
	if len(open) > 0 {
		return fmt.Errorf("%s: an if has no endif", path)
	}
	return nil
}

func (p *parser) statement(text string, src *source, open *branches) error {
	if m := assignment().FindStringSubmatch(text); m != nil {
		if open.active() {
			p.assign(m[1], m[2], src.place())
		}
		return nil
	}
	var word, rest string
	if m := directive().FindStringSubmatch(text); m != nil {
		word, rest = strings.ToLower(m[1]), m[2]
	}
	switch {
	case word == "if" || word == "elif" || word == "else" || word == "endif":
		return open.step(word, func() (bool, error) { return p.condition(rest) })
	case !open.active():
		return nil
	case word == "queue":
		return p.queue(rest, src)
	case word == "include" && strings.HasPrefix(rest, ":"):
		name, err := p.macros.fill(strings.TrimSpace(rest[1:]))
		if err != nil {
			return err
		}
		if strings.HasSuffix(name, "|") {
			return errCommand
		}
		return p.include(within(p.dir, name))
	}
	return fmt.Errorf("cannot read %q: expected NAME = VALUE or a queue statement", text)
}

var errCommand = errors.New("reading a command's output is not supported: save it to a file, and name the file")

func (p *parser) assign(name, value, place string) {
	m := p.macros.define(name, value, place)
	if !isKeyword(name) {
		p.assigned = append(p.assigned, m)
	}
}

// within is the absolute path of a name in a folder. As for the system, .. after a link leads to the parent of its target.
func within(dir, name string) string { return localpath.From(dir, name) }

// branches is the stack of open if statements.
type branches []struct{ taking, taken bool }

func (b *branches) active() bool { return len(*b) == 0 || (*b)[len(*b)-1].taking }

func (b *branches) step(word string, condition func() (bool, error)) (err error) {
	if word == "if" {
		*b = append(*b, struct{ taking, taken bool }{taken: !b.active()})
	}
	if len(*b) == 0 {
		return fmt.Errorf("%s without if", word)
	}
	top := &(*b)[len(*b)-1]
	switch {
	case word == "endif":
		*b = (*b)[:len(*b)-1]
	case top.taken:
		top.taking = false
	case word == "else":
		top.taking, top.taken = true, true
	default:
		top.taking, err = condition()
		top.taken = top.taking
	}
	return err
}

func (p *parser) condition(text string) (bool, error) {
	text, negate := strings.CutPrefix(text, "!")
	text, err := p.macros.fill(strings.TrimSpace(text))
	if err != nil {
		return false, err
	}
	if text == "defined" {
		return negate, nil
	}
	if name, ok := strings.CutPrefix(text, "defined "); ok {
		value, _, err := p.macros.lookup(strings.TrimSpace(name))
		// What a macro has expanded to counts as defined, unless it is itself a name.
		isName := macroName().MatchString(strings.TrimSpace(name))
		return (value != "" || !isName) != negate, err
	}
	if text == "" {
		return negate, nil
	}
	truth, err := parseBool(text)
	if err != nil {
		return false, fmt.Errorf(`the condition %q is not supported: use "defined NAME", true or false`, text)
	}
	return truth != negate, nil
}
