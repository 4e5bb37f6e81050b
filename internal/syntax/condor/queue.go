package condor

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/syntax"

	"example.org/tess/internal/syntax/textfile"
)

var queueStatement = regexp.MustCompile(
	`(?i)^(\d[-+*/\d\s]*)?\s*(?:([\w\s,]*?)\s*\b(in|from|matching(?:\s+(?:files|dirs)\b)?)\b\s*(\[[-\d\s:]*\])?\s*(.*))?$`)

// queue adds the jobs of: queue [N] [VARIABLES in|from|matching [SLICE] ITEMS].
func (p *parser) queue(text string, src *source) error {
	text, err := p.macros.expand(text)
	if err != nil {
		return err
	}
	m := queueStatement.FindStringSubmatch(strings.ReplaceAll(text, "\u00a0", " ")) // as pasted from a web page
	if m == nil {
		return fmt.Errorf(`cannot read "queue %s": expected queue [N] [NAME in|from|matching ...]`, text)
	}
	repeats := 1
	if m[1] != "" {
		n, ok := arithmetic(m[1])
		repeats = int(n)
		if !ok || n < 0 {
			return fmt.Errorf("%s is not a number of jobs up to the limit of %d", m[1], MaxJobs)
		}
	}
	names, form := splitList(m[2]), strings.Fields(strings.ToLower(m[3]))
	if len(names) == 0 {
		names = []string{"item"}
	}
	items := []string{""}
	if len(form) > 0 {
		if items, err = p.items(form, m[5], src); err != nil {
			return err
		}
	}
	from, to, stride, err := parseSlice(m[4], len(items))
	if err != nil {
		return err
	}
	if repeats > MaxJobs || len(p.file.Jobs)+repeats*((to-from+stride-1)/stride) > MaxJobs {
		return fmt.Errorf("more than the limit of %d jobs in one submit file", MaxJobs)
	}
	defer func() { p.macros.job = nil }()
	known := keywords()
	for row := from; row < to; row += stride {
		for step := range repeats {
			process, index := strconv.Itoa(len(p.file.Jobs)), strconv.Itoa(row)
			p.macros.job = map[string]string{
				"cluster": cluster, "clusterid": cluster, "process": process, "procid": process,
				"itemindex": index, "row": index, "step": strconv.Itoa(step),
			}
			if len(form) > 0 {
				bind(p.macros.job, names, items[row])
			}
			if err := p.addJob(known); err != nil {
				return err
			}
		}
	}
	return nil
}

func isSeparator(r rune) bool { return r == ',' || unicode.IsSpace(r) }

func splitList(text string) []string { return strings.FieldsFunc(text, isSeparator) }

// bind gives each variable one field of the item, and the last one the rest.
func bind(variables map[string]string, names []string, item string) {
	for _, name := range names[:len(names)-1] {
		end := strings.IndexAny(item, ", \t")
		if end < 0 {
			end = len(item)
		}
		variables[canonical(name)] = item[:end]
		item = strings.TrimSpace(item[min(end+1, len(item)):]) // one separator, so "a ,b" leaves ",b"
	}
	variables[canonical(names[len(names)-1])] = item
}

func (p *parser) items(form []string, text string, src *source) ([]string, error) {
	lines := []string{text}
	if first, listed := strings.CutPrefix(text, "("); listed {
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
	} else if form[0] == "from" {
		return p.itemsFromFile(text)
	}
	switch form[0] {
	case "from":
		return lines, nil
	case "in":
		return splitList(strings.Join(lines, " ")), nil
	}
	return p.matching(splitList(strings.Join(lines, " ")), form[len(form)-1])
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
	var paths []string
	for field, err := range expand.FieldsSeq(&expand.Config{
		Env: expand.ListEnviron("PWD=" + p.dir), ReadDir2: os.ReadDir, NullGlob: true,
	}, &syntax.Word{Parts: []syntax.WordPart{&syntax.Lit{Value: strings.NewReplacer("{", `\{`, "~", `\~`).Replace(pattern)}}}) {
		if err != nil {
			return nil, err
		}
		if _, err := os.Lstat(within(p.dir, field)); err != nil {
			continue
		}
		if info, err := os.Stat(within(p.dir, field)); err == nil && info.IsDir() && !strings.HasSuffix(field, "/") {
			field += "/"
		}
		paths = append(paths, field)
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
