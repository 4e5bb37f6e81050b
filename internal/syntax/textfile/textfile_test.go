package textfile

import (
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"example.org/tess/internal/syntax/units"
)

func TestLinesHoweverSaved(t *testing.T) {
	for _, saved := range []string{
		"a\nb c\n", "a\r\nb c", "a\rb c\r", "\ufeffa\nb c\n", "\n  a \t\n\n\u00a0b c\n\n",
		"\xff\xfea\x00\r\x00\n\x00b\x00 \x00c\x00",
	} {
		var got []string
		for line, err := range Lines(iotest.OneByteReader(strings.NewReader(saved))) {
			if err != nil {
				t.Fatalf("%q: %v", saved, err)
			}
			got = append(got, line.Text)
		}
		if !slices.Equal(got, []string{"a", "b c"}) {
			t.Errorf("%q read as %q", saved, got)
		}
	}
}

func TestOtherEncodingsAreRefused(t *testing.T) {
	if _, err := ReadAll(strings.NewReader("ok\r\ncaf\xe9\r\n")); err == nil || !strings.Contains(err.Error(), "line 2 is not UTF-8") {
		t.Errorf("got %v", err)
	}
}

func TestYAMLErrorsNameTheCause(t *testing.T) {
	type job struct {
		Memory units.Size `yaml:"memory"`
	}
	type task struct {
		Count int   `yaml:"count"`
		Jobs  []job `yaml:"jobs"`
	}
	for text, want := range map[string]string{
		"count: 1\njobs:\n- memroy: 1GB": `line 3: unknown key "memroy"; did you mean "memory"?`,
		"colour: red":                    "the keys here are count, jobs",
		"jobs:\n- memory: lots":          `line 2: "lots" is not a size`,
		"count: many":                    `line 1: found "many", expected a whole number`,
		"count: 1\ncount: 2":             "already defined",
		"count: 1\n---\ncount: 2":        "one document",
		"jobs:\n\t- memory: 1GB":         "line 2 is indented with a tab",
		"count:\u00a01":                  "line 1 has a no-break space",
		"# nothing":                      "empty",
	} {
		if err := DecodeYAML([]byte(text), new(task)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}
