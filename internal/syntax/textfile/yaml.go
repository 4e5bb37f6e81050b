package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"slices"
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

// BadKey words what is wrong with a dotted key of a YAML file that has been read, at its line or else that of the section in which it is missing.
func BadKey(path, key, problem string) error {
	section := new(yaml.Node)
	if ReadYAML(path, section) != nil {
		return fmt.Errorf("%s: %s %s", path, key, problem)
	}
	section = section.Content[0]
	at := section.Line
	for word := range strings.SplitSeq(key, ".") {
		for pair := range slices.Chunk(section.Content, 2) {
			if len(pair) == 2 && pair[0].Value == word {
				at, section = pair[0].Line, pair[1]
			}
		}
	}
	return fmt.Errorf("%s: line %d: %s %s", path, at, key, problem)
}

// DecodeYAML decodes one document into v, and refuses keys that v lacks or that repeat.
func DecodeYAML(text []byte, v any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var document yaml.Node
	switch err := decoder.Decode(&document); {
	case errors.Is(err, io.EOF):
		return errors.New("the file is empty")
	case err != nil:
		return errors.Join(errors.New(strings.TrimPrefix(err.Error(), "yaml: ")), invisible(text))
	}
	problems := conform(&document, reflect.TypeOf(v), map[*yaml.Node]bool{})
	err := document.Decode(v)
	if mismatch, ok := errors.AsType[*yaml.TypeError](err); ok {
		problems = append(problems, mismatch.Errors...)
	} else if err != nil {
		problems = append(problems, strings.TrimPrefix(err.Error(), "yaml: "))
	}
	if len(problems) > 0 {
		return errors.Join(reword(problems), invisible(text))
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
	reserved  = regexp.MustCompile(`^[^#"']*[:,\[-]\s+@`)
	wrongKind = regexp.MustCompile("^(line \\d+): cannot unmarshal !!(\\w+)(?: `(.*)`)? into (.*)$")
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
func reword(all []string) error {
	const shown = 5
	var problems []error
	for _, problem := range all[:min(shown, len(all))] {
		if m := wrongKind.FindStringSubmatch(problem); m != nil {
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
	if more := len(all) - shown; more > 0 {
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
