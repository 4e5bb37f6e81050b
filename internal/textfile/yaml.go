package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strings"

	"github.com/agnivade/levenshtein"
	"go.yaml.in/yaml/v3"
)

// ReadYAML reads the YAML file at path into v. Errors name the file and the line.
func ReadYAML(path string, v any) error {
	text, err := Read(path)
	if err != nil {
		return err
	}
	if err := DecodeYAML(text, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// DecodeYAML decodes one document into v, and refuses keys that v lacks or that repeat.
func DecodeYAML(text []byte, v any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	var mismatch *yaml.TypeError
	switch err := decoder.Decode(v); {
	case errors.Is(err, io.EOF):
		return errors.New("the file is empty")
	case errors.As(err, &mismatch):
		return errors.Join(reword(mismatch, v), invisible(text))
	case err != nil:
		return errors.Join(errors.New(strings.TrimPrefix(err.Error(), "yaml: ")), invisible(text))
	}
	for {
		var extra any
		if err := decoder.Decode(&extra); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || extra != nil {
			return errors.New(`there is more after a "---" line: keep one document in a file`)
		}
	}
}

var (
	unknownKey = regexp.MustCompile(`^(line \d+): field (.*) not found in type (.*)$`)
	reserved   = regexp.MustCompile(`^[^#"']*[:,\[-]\s+@`)
	wrongKind  = regexp.MustCompile("^(line \\d+): cannot unmarshal !!(\\w+)(?: `(.*)`)? into (.*)$")
)

// invisible names a likely cause of a failure that the file's author is unlikely to see, if there is one.
func invisible(text []byte) error {
	for i, line := range bytes.Split(text, []byte("\n")) {
		switch {
		case bytes.HasPrefix(bytes.TrimLeft(line, " "), []byte("\t")):
			return fmt.Errorf("line %d is indented with a tab, and YAML needs spaces", i+1)
		case bytes.ContainsRune(line, '\u00a0'):
			return fmt.Errorf("line %d has a no-break space, and YAML needs a plain one", i+1)
		case reserved.Match(line):
			return fmt.Errorf("line %d has a value that starts with @, which YAML allows only in quotes", i+1)
		case bytes.HasPrefix(line, []byte("```")):
			return fmt.Errorf("line %d is a Markdown fence, which is not part of the file", i+1)
		}
	}
	return nil
}

// reword replaces the decoder's talk of Go types with what the file's author can act on.
func reword(mismatch *yaml.TypeError, v any) error {
	const shown = 5
	keys := map[string][]string{}
	collectKeys(reflect.TypeOf(v), keys)
	var problems []error
	for _, problem := range mismatch.Errors[:min(shown, len(mismatch.Errors))] {
		if m := unknownKey.FindStringSubmatch(problem); m != nil {
			problem = fmt.Sprintf("%s: unknown key %q", m[1], m[2])
			if near := Nearest(m[2], keys[m[3]]); near != "" {
				problem += fmt.Sprintf("; did you mean %q?", near)
			} else if len(keys[m[3]]) > 0 {
				problem += "; the keys here are " + strings.Join(keys[m[3]], ", ")
			}
		} else if m := wrongKind.FindStringSubmatch(problem); m != nil {
			found := fmt.Sprintf("%q", m[3])
			switch m[2] {
			case "seq":
				found = "a list"
			case "map":
				found = "keys and values"
			}
			problem = fmt.Sprintf("%s: found %s, expected %s", m[1], found, describe(m[4]))
		}
		problems = append(problems, errors.New(problem))
	}
	if more := len(mismatch.Errors) - shown; more > 0 {
		problems = append(problems, fmt.Errorf("and %d more problems", more))
	}
	return errors.Join(problems...)
}

func describe(goType string) string {
	switch {
	case strings.HasPrefix(goType, "[]"):
		return "a list"
	case strings.HasPrefix(goType, "int"), strings.HasPrefix(goType, "uint"):
		return "a whole number in range"
	case strings.HasPrefix(goType, "float"):
		return "a number"
	case goType == "bool":
		return "true or false"
	case goType == "string":
		return "text (quote it if it starts with { or [)"
	}
	return "keys and values"
}

// collectKeys records the YAML keys of every struct type reachable from t, by type name.
func collectKeys(t reflect.Type, keys map[string][]string) []string {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice || t.Kind() == reflect.Map {
		t = t.Elem()
	}
	name := t.String()
	if _, seen := keys[name]; seen || t.Kind() != reflect.Struct {
		return keys[name]
	}
	keys[name] = nil
	for field := range t.Fields() {
		key, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if key == "-" || !field.IsExported() && !field.Anonymous {
			continue
		}
		inner := collectKeys(field.Type, keys)
		switch {
		case strings.Contains(options, "inline"):
			keys[name] = append(keys[name], inner...)
		case key == "":
			keys[name] = append(keys[name], strings.ToLower(field.Name))
		default:
			keys[name] = append(keys[name], key)
		}
	}
	return keys[name]
}

// Nearest returns the choice that word is probably a misspelling of, or "".
func Nearest(word string, choices []string) string {
	best, bestDistance := "", 3
	for _, choice := range choices {
		if len(word) > len(choice)+bestDistance {
			continue
		}
		if d := levenshtein.ComputeDistance(strings.ToLower(word), strings.ToLower(choice)); d < bestDistance {
			best, bestDistance = choice, d
		}
	}
	return best
}
