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
		if _, err := new(Reader).Befriend(t.Context(), file("late"), file(name), "", ByList); (err == nil) != sound {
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
		"fields-from-1500": {differs, differs}, "not": {unproven, "kept the input's order"}, "not-by-threads": {threads, threads},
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

// Bugs 2530 and 5001. None of these friends has event numbers.
func TestAFriendWithNoColumnOfItsInputsNeedsMoreThanItsOrigin(t *testing.T) {
	var rd Reader
	for _, name := range []string{"threads", "threads-merged", "one-thread", "uproot"} {
		for ground, want := range map[Ground]error{ByName: ErrUnproven, ByOrigin: ErrUnordered, ByList: nil} {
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

func rows(t *testing.T, name string) File {
	return fileOf(read(t, "testdata/skims/rows-"+name+".parquet"))
}

// Bugs 7103 and 7108.
func TestFriendsAreComparedInEitherFormat(t *testing.T) {
	var rd Reader
	for name, want := range map[string]string{
		"input": "<nil>", "low-bits": "<nil>", "within": "<nil>", "split": "<nil>",
		"short": "has 2999 entries", "swapped": "event differs", "swapped-of-other-name": "eventNumber differs", "missing": "event differs",
	} {
		for _, input := range []File{rows(t, "input"), skim(t, "numbered-tree"), skim(t, "numbered-fields")} {
			for _, ground := range []Ground{ByName, ByOrigin, ByList} {
				if _, err := rd.Befriend(t.Context(), input, rows(t, name), "", ground); !strings.Contains(fmt.Sprint(err), want) {
					t.Errorf("%s, on ground %d: got %v, want %q", name, ground, err, want)
				}
			}
		}
	}
	for name, want := range map[string]string{"tree": "Events <nil>", "last-swapped": "event differs"} {
		if got := fmt.Sprintln(rd.Befriend(t.Context(), rows(t, "input"), skim(t, "numbered-"+name), "any", ByList)); !strings.Contains(got, want) {
			t.Errorf("ROOT's %s beside Parquet: %s", name, got)
		}
	}
}

// Bug 2530.
func TestACopiedColumnShowsTheOrderIfItTellsEventsApart(t *testing.T) {
	var rd Reader
	for name, want := range map[string]error{"pt": nil, "pt-in-folds": ErrUnordered, "block": ErrUnordered} {
		if _, err := rd.Befriend(t.Context(), rows(t, "input"), rows(t, name), "", ByOrigin); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", name, err, want)
		}
	}
}

// Bug 7104.
func TestATreeOfBookkeepingMakesNoFriends(t *testing.T) {
	var rd Reader
	for _, tree := range []string{"", "nominal"} {
		for _, name := range []string{"sound", "short", "one-left", "none-left", "only"} {
			got, err := rd.Befriend(t.Context(), skim(t, "booked-input"), skim(t, "booked-"+name), tree, ByList)
			if passes := err == nil; passes != (name == "sound") || passes && got != "scores" {
				t.Errorf("%s, with the tree %q: %q, %v", name, tree, got, err)
			}
		}
	}
}

// Bugs 8333 and 8337.
func TestAFriendInLZ4IsComparedByItsOwnNumbers(t *testing.T) {
	var rd Reader
	for name, want := range map[string]string{"lz4": "<nil>", "lz4-sorted": "event differs"} {
		if _, err := rd.Befriend(t.Context(), rows(t, "scattered"), rows(t, "scattered-"+name), "", ByName); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", name, err, want)
		}
	}
}
