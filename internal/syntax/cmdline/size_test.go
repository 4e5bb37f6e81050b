package cmdline

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestFillCountsBeforeItExpands(t *testing.T) {
	many := strings.Repeat("{v}", 1000)
	known := []Value{Text("{v}", strings.Repeat("x", 100_000)), {Name: "{inputs}", List: true, Items: slices.Repeat([]string{"file"}, 10_000)}}
	for _, words := range [][]string{{"echo", many}, {"sh", "-c", "echo " + many}, {"echo", "{v}{inputs}"}, slices.Repeat([]string{"{v}"}, 1000)} {
		if _, err := Fill(words, known); !errors.Is(err, ErrTooLong) {
			t.Errorf("%.20q: got %v", words[:2], err)
		}
	}
	if args, err := Fill([]string{"{v}", "--in={inputs}"}, known); err != nil || len(args) != 10_001 {
		t.Errorf("got %d arguments, %v", len(args), err)
	}
}
