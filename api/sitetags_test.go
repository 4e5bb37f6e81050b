package api

import "testing"

func TestASitesOwnTagMeetsEveryListThatNamesIt(t *testing.T) {
	at := func(sites ...string) string { return SitesTag(sites) }
	has := []string{"big", at("b")}
	for wanted, want := range map[string]bool{
		"big": true, at("b"): true, at("a", "b"): true, at("b", "c"): true,
		"b": false, at("a"): false, at("ab", "bc"): false, at("big"): false, at(): false,
	} {
		if HasTag(has, wanted) != want || HasTag(nil, wanted) {
			t.Errorf("%q is met: %v, and by no tags: %v", wanted, HasTag(has, wanted), HasTag(nil, wanted))
		}
	}
}
