package condor

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/syntax"

	"example.org/tess/internal/platform/lazy"
	"example.org/tess/internal/syntax/textfile"
)

// A word of the statement ends at a space or a round bracket: files*.txt is a pattern.
var (
	queueStatement = lazy.Regexp(`(?i)^([\d(][-+*/%()\d\s]*)?\s*(?:([\w\s,]*?)\s*\b(in|from|matching)([\s(].*))?$`)
	leadingSlice   = lazy.Regexp(`^\[[-\d\s]*:[-\d\s:]*\]|^\[-?\d+\](\s|$)`)
	leadingKind    = lazy.Regexp(`(?i)^(files|dirs|any)([\s(].*)$`)
)

// A queueing is a queue statement that has been read.
type queueing struct {
	repeats int
	names   []string // of its variables, if it has items
	form    string   // in, from or matching
	kind    string   // of what is to match
	slice   string
	items   string
}

// readQueue reads: queue [N] [VARIABLES in|from|matching [files|dirs] [SLICE] ITEMS].
func readQueue(text string) (*queueing, error) {
	m := queueStatement().FindStringSubmatch(strings.ReplaceAll(text, "\u00a0", " ")) // as pasted from a web page
	if m == nil {
		return nil, fmt.Errorf(`cannot read "queue %s": expected queue [N] [NAME in|from|matching ...]`, text)
	}
	q := &queueing{repeats: 1, names: splitList(strings.ToLower(m[2])), form: strings.ToLower(m[3]), items: strings.TrimSpace(m[4])}
	if m[1] != "" {
		n, ok := arithmetic(m[1])
		if q.repeats = int(n); !ok || n < 0 {
			return nil, fmt.Errorf("%s is not a number of jobs up to the limit of %d", m[1], MaxJobs)
		}
	}
	if len(q.names) == 0 && q.form != "" {
		q.names = []string{"item"}
	}
	for {
		if slice := leadingSlice().FindString(q.items); slice != "" && q.slice == "" {
			q.slice, q.items = strings.TrimSpace(slice), strings.TrimSpace(q.items[len(slice):])
		} else if m := leadingKind().FindStringSubmatch(q.items); m != nil && q.form == "matching" {
			if q.kind != "" {
				return nil, fmt.Errorf("both %s and %s say what is to match: write ./%[2]s for a file of that name", q.kind, m[1])
			}
			q.kind, q.items = strings.ToLower(m[1]), strings.TrimSpace(m[2])
		} else {
			return q, nil
		}
	}
}

// queue adds the jobs of a queue statement.
func (p *parser) queue(text string, src *source) error {
	place := src.place()
	text, err := p.macros.fill(text)
	if err != nil {
		return err
	}
	q, err := readQueue(text)
	if err != nil {
		return err
	}
	items := []string{""}
	if q.form != "" {
		if items, err = p.items(q, src); err != nil {
			return err
		}
	} else if p.macros.defined["item"] != nil { // which HTCondor empties
		p.spend([]string{"item"}, place)
	}
	from, to, stride, err := parseSlice(q.slice, len(items))
	if err != nil {
		return err
	}
	if q.repeats > MaxJobs || len(p.file.Jobs)+q.repeats*((to-from+stride-1)/stride) > MaxJobs {
		return fmt.Errorf("more than the limit of %d jobs in one submit file", MaxJobs)
	}
	p.enterCluster()
	settings := p.settings(q.names, place)
	for row := from; row < to; row += stride {
		p.macros.row = bind(q.names, items[row])
		for step := range q.repeats {
			process, index := strconv.Itoa(p.cluster.jobs), strconv.Itoa(row)
			p.macros.builtIn = map[string]string{"process": process, "procid": process, "itemindex": index, "row": index, "step": strconv.Itoa(step)}
			if !p.cluster.later {
				p.macros.builtIn["cluster"], p.macros.builtIn["clusterid"] = cluster, cluster
			}
			if err := p.addJob(settings); err != nil {
				return err
			}
		}
	}
	p.macros.row, p.macros.builtIn = nil, nil
	p.spend(q.names, place)
	return nil
}

// spend ends the macros of the same names as a queue statement's variables. HTCondor leaves a marker in them, which starts a cluster if it is the executable.
func (p *parser) spend(names []string, place string) {
	for _, name := range names {
		p.macros.defined[name] = &macro{name: name, value: "<Queue_item>", place: place, spent: true}
	}
}

func isSeparator(r rune) bool { return r == ',' || unicode.IsSpace(r) }

func splitList(text string) []string { return strings.FieldsFunc(text, isSeparator) }

// bind gives each variable one field of the item, and the last one the rest.
func bind(names []string, item string) map[string]string {
	if len(names) == 0 {
		return nil
	}
	variables := map[string]string{}
	for _, name := range names[:len(names)-1] {
		end := strings.IndexAny(item, ", \t")
		if end < 0 {
			end = len(item)
		}
		variables[name] = item[:end]
		item = strings.TrimSpace(item[min(end+1, len(item)):]) // one separator, so "a ,b" leaves ",b"
	}
	variables[names[len(names)-1]] = item
	return variables
}

func (p *parser) items(q *queueing, src *source) ([]string, error) {
	lines := []string{q.items}
	if first, listed := strings.CutPrefix(q.items, "("); listed {
		first, closed := strings.CutSuffix(first, ")")
		lines = nil
		first = strings.TrimSpace(first)
		if first != "" {
			lines = append(lines, first)
		}
		for !closed {
			line, ok := src.next()
			if !ok {
				return nil, errors.New(`the list has no closing ")" on a line of its own`)
			}
			closed = line == ")"
			if !closed {
				lines = append(lines, line)
			}
		}
	} else if q.form == "from" {
		return p.itemsFromFile(q.items)
	}
	switch q.form {
	case "from":
		return lines, nil
	case "in":
		return splitList(strings.Join(lines, " ")), nil
	}
	return p.matching(splitList(strings.Join(lines, " ")), q.kind)
}

func (p *parser) itemsFromFile(name string) ([]string, error) {
	if strings.HasSuffix(name, "|") {
		return nil, errCommand
	}
	text, err := textfile.Read(within(p.dir, name))
	if err != nil {
		return nil, err
	}
	var items []string
	src := &source{lines: strings.Split(string(text), "\n"), rows: true}
	for item, ok := src.next(); ok; item, ok = src.next() {
		if src.blank > 0 && src.blank < src.start {
			return nil, fmt.Errorf("%s:%d is empty, and HTCondor would queue a job for it that is not in the file: remove the line", name, src.blank)
		}
		items = append(items, item)
		if strings.HasPrefix(item, "#") {
			p.note(name + ": a row that starts with # is a job like any other, as it is for condor_submit")
		}
	}
	return items, nil
}

// matching lists paths as glob(3) does for HTCondor: spelt as in the pattern, sorted, and folders with a last slash.
func (p *parser) matching(patterns []string, kind string) ([]string, error) {
	var items []string
	seen := map[string]bool{}
	for _, pattern := range patterns {
		paths, err := p.glob(pattern)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", pattern, err)
		}
		for _, path := range paths {
			isDir := strings.HasSuffix(path, "/")
			if !seen[path] && (kind != "files" || !isDir) && (kind != "dirs" || isDir) {
				seen[path], items = true, append(items, path)
			}
		}
	}
	if len(items) == 0 {
		return nil, fmt.Errorf("nothing matches %s", strings.Join(patterns, " "))
	}
	return items, nil
}

func (p *parser) glob(pattern string) ([]string, error) {
	paths := []string{""}
	for element := range strings.SplitAfterSeq(pattern, "/") { // one at a time, since package expand removes ".." by text
		name, folder := strings.CutSuffix(element, "/")
		var longer []string
		for _, above := range paths {
			if name == "" {
				longer = append(longer, above+element)
				continue
			}
			for field, err := range expand.FieldsSeq(&expand.Config{
				Env: expand.ListEnviron("PWD=" + within(p.dir, above)), ReadDir2: os.ReadDir, NullGlob: true,
			}, &syntax.Word{Parts: []syntax.WordPart{&syntax.Lit{Value: strings.NewReplacer("{", `\{`, "~", `\~`).Replace(name)}}}) {
				if err != nil {
					return nil, err
				}
				local := within(p.dir, above+field)
				if info, err := os.Stat(local); err == nil && info.IsDir() {
					longer = append(longer, above+field+"/")
				} else if _, err := os.Lstat(local); err == nil && !folder {
					longer = append(longer, above+field)
				}
			}
		}
		paths = longer
	}
	slices.Sort(paths)
	return paths, nil
}

// parseSlice reads Python's [from:to:stride] over n items.
func parseSlice(text string, n int) (from, to, stride int, err error) {
	bounds := []int{0, n, 1}
	if text == "" {
		return 0, n, 1, nil
	}
	parts := strings.Split(strings.Trim(text, "[]"), ":")
	bad := fmt.Errorf("cannot read the slice %s: expected [FROM:TO] or [FROM:TO:STEP] with a positive step", text)
	if len(parts) < 2 || len(parts) > 3 {
		return 0, 0, 0, bad
	}
	for i, part := range parts {
		part = strings.TrimSpace(part)
		if part == "" {
			continue
		}
		value, err := strconv.Atoi(part)
		if err != nil || i == 2 && value < 1 {
			return 0, 0, 0, bad
		}
		if value < 0 {
			value += n
		}
		bounds[i] = min(max(value, 0), n)
	}
	return bounds[0], bounds[1], max(bounds[2], 1), nil
}
