package filelist

import (
	"fmt"
	"strings"
	"testing"
)

func TestRead(t *testing.T) {
	replica := func(element, name, adler32, path, state string) string {
		return strings.Join([]string{element, "user.ada", name, adler32, "7", "2026-01-01 00:00:00", path, "2026-01-01 00:00:00", state}, "\t") + "\n"
	}
	for text, want := range map[string]string{
		"a/b c.root\n/d/\n": "[a/b c.root d]",
		"\ufeff# list\r\n\r\n a/b c.root \r\n./d\r\nd\t\r\n": "[a/b c.root d]",
		"a\t5\nb \t 6\t00C0FFEE\nb\t6\n":                     "[] a:5:0 b:6:c0ffee",
		replica("X", "f", "c0ffee", "/p/f", "A") + replica("Y", "f", "00c0ffee", "/p/f", "A") + replica("X", "g", "1", "/p/g", "U"): "[] p/f:7:c0ffee",
		replica("X", "f", "1", `\N`, "A"): "[] user/ada/e7/07/f:7:1",

		replica("X", "f\tg", "1", "/p/f", "A"): "not a replica's state",
		"a\t5\nb\n":                            "line 2: some lines give a size",
		"a\t5\na\t6\n":                         "line 2: a was listed before",
		"a\t5 kB\n":                            "not a whole number",
		"a\t5\t123456789a":                     "hexadecimal",
		"a/../../b":                            "leaves the archive",
		"root://host//a":                       "is a URL",
		"a\t1\t2\t3":                           "4 tab-separated columns",
		"\n":                                   "cannot be empty",
	} {
		list, err := Read(strings.NewReader(text))
		if err != nil {
			if !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got %v, want %s", text, err, want)
			}
			continue
		}
		got := fmt.Sprint(list.Paths)
		for _, f := range list.Files {
			got += fmt.Sprintf(" %s:%d:%x", f.GetPath(), f.GetSize(), f.GetAdler32())
		}
		if got != want {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}
