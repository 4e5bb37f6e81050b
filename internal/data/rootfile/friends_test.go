package rootfile

import (
	"fmt"
	"strings"
	"testing"

	"example.org/tess/internal/platform/bugtest"
)

func TestAFriendOfAFileWithSeveralTreesMustHaveItsEvents(t *testing.T) {
	var c Reader
	file := func(name string) File { return fileOf(read(t, "testdata/skims/friend-"+name+".root")) }
	for name, want := range map[string]string{
		"sound": "nominal <nil>", "named-otherwise": "scores <nil>", "input": "truth <nil>",
		"short": "has 40 entries", "short-named-otherwise": "has 40 entries", "of-others": "column event differs",
	} {
		if got := fmt.Sprintln(c.Befriend(t.Context(), file("input"), file(name), "")); !strings.Contains(got, want) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestLargeEventNumbersAreComparedExactly(t *testing.T) {
	file := func(name string) File { return fileOf(read(t, "testdata/skims/friend-"+name+".root")) }
	for name, sound := range map[string]bool{"late": true, "late-rounded": true, "late-reversed": false} {
		if _, err := new(Reader).Befriend(t.Context(), file("late"), file(name), ""); (err == nil) != sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnotherSamplesFileWithNoEventNumbersIsNoFriend(t *testing.T) {
	file, other := fileOf(read(t, "testdata/skims/source-tree.root")), fileOf(read(t, "testdata/skims/friend-with-sum-tree.root"))
	_, err := new(Reader).Befriend(t.Context(), file, other, "")
	bugtest.Shows(t, err == nil, "2530: another sample's file passes if it has as many entries", err)
}
