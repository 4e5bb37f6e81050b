package rootfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAFriendOfAFileWithSeveralTreesMustHaveItsEvents(t *testing.T) {
	var c Reader
	file := func(name string) File { return fileOf(read(t, "testdata/skims/friend-"+name+".root")) }
	for name, want := range map[string]string{
		"sound": "nominal <nil>", "named-otherwise": "scores <nil>", "input": "truth <nil>",
		"short": "has 40 entries", "short-named-otherwise": "has 40 entries", "of-others": "column event differs",
	} {
		if got := fmt.Sprintln(c.Befriend(t.Context(), file("input"), file(name), "", ByName)); !strings.Contains(got, want) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestLargeEventNumbersAreComparedExactly(t *testing.T) {
	file := func(name string) File { return fileOf(read(t, "testdata/skims/friend-"+name+".root")) }
	for name, sound := range map[string]bool{"late": true, "late-rounded": true, "late-reversed": false} {
		if _, err := new(Reader).Befriend(t.Context(), file("late"), file(name), "", ByOrigin); (err == nil) != sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnotherSamplesFileWithNoEventNumbersIsNoFriend(t *testing.T) {
	for _, other := range []File{skim(t, "friend-with-sum-tree"), fileOf([]byte("scores"))} {
		if _, err := new(Reader).Befriend(t.Context(), skim(t, "source-tree"), other, "", ByName); !errors.Is(err, ErrUnproven) {
			t.Error(err)
		}
	}
}

func TestAllEventNumbersAreCompared(t *testing.T) {
	var rd Reader
	const differs, unproven, threads = "event differs", "only their names", "several threads"
	for name, want := range map[string][2]string{ // by name alone, and if it is vouched for
		"tree": {}, "kept": {}, "leaves": {}, "low-bits": {}, "fields": {}, "threads-in-order": {},
		"last-swapped": {differs, differs}, "kept-last-swapped": {differs, differs}, "fields-last-swapped": {differs, differs},
		"fields-from-1500": {differs, differs}, "not": {unproven, ""}, "not-by-threads": {threads, threads},
	} {
		for _, input := range []string{"tree", "fields"} {
			for i, want := range want {
				_, err := rd.Befriend(t.Context(), skim(t, "numbered-"+input), skim(t, "numbered-"+name), "", Ground(i))
				if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
					t.Errorf("%s beside %s: got %v, want %q", name, input, err, want)
				}
			}
		}
	}
	if _, err := rd.Befriend(t.Context(), skim(t, "numbered-alike"), skim(t, "numbered-alike"), "", ByName); !errors.Is(err, ErrUnproven) {
		t.Errorf("events that all have one number: %v", err)
	}
}

// Bug 5001. None of these friends has event numbers.
func TestAnRNTupleThatThreadsMayHaveWrittenNeedsMoreThanItsOrigin(t *testing.T) {
	var rd Reader
	for name, byOrigin := range map[string]error{"threads": ErrUnordered, "threads-merged": ErrUnordered, "one-thread": nil, "uproot": nil} {
		for ground, want := range map[Ground]error{ByName: ErrUnproven, ByOrigin: byOrigin, ByList: nil} {
			if _, err := rd.Befriend(t.Context(), skim(t, "numbered-tree"), skim(t, "scores-"+name), "", ground); !errors.Is(err, want) {
				t.Errorf("%s, on ground %d: got %v, want %v", name, ground, err, want)
			}
		}
	}
	if _, err := rd.Befriend(t.Context(), skim(t, "numbered-tree"), skim(t, "numbered-not-by-threads"), "", ByList); err == nil {
		t.Error("a list outweighs ROOT's mark of threads")
	}
}

// Whichever of a wrong friend's numbers cannot be read, it is not taken for one that has nothing to compare.
func TestADamagedFriendDoesNotPass(t *testing.T) {
	var rd Reader
	for _, name := range []string{"last-swapped", "fields-last-swapped"} {
		data := read(t, "testdata/skims/numbered-"+name+".root")
		for at := len(magic); at < len(data)/2; at += len(data) / 100 {
			damaged := slices.Clone(data)
			clear(damaged[at : at+8])
			if _, err := rd.Befriend(t.Context(), skim(t, "numbered-tree"), fileOf(damaged), "", ByOrigin); err == nil {
				t.Errorf("%s passes with zeros at %d", name, at)
			}
		}
	}
}
