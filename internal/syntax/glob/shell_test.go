package glob

import (
	"strings"
	"testing"
)

func TestBracesAreExpanded(t *testing.T) {
	for pattern, want := range map[string]string{
		"a/*": "a/*", "{a,b/c}/*.{x,y}": "a/*.x a/*.y b/c/*.x b/c/*.y", "a{,{1,2}}": "a a1 a2", `\{a,b\}[{,]`: `\{a,b\}[{,]`, `{a\,b,[,}]}`: `a\,b [,}]`,
	} {
		if got, err := Expand(pattern); err != nil || strings.Join(got, " ") != want {
			t.Errorf("%s gave %q, %v; want %s", pattern, got, err, want)
		}
	}
	if _, err := Expand(strings.Repeat("{a,b}", 40)); err == nil {
		t.Error("2^40 patterns were not refused")
	}
}

func TestNoWildcardStandsForALeadingDot(t *testing.T) {
	for pair, want := range map[string]bool{
		"r/**/*.root r/a/1.root": true, "r/**/*.root r/1.root": true, "r/**/*.root r/a/._1.root": false, "r/**/*.root r/.snapshot/a/1.root": false,
		"*.root .root": false, "?x .x": false, "[.]x .x": false, "r/* r/.snapshot/x": false, "r/.* r/.snapshot/x": true,
		"**/.s/*.root a/.s/1.root": true, "**/.s/*.root .s/.s/1.root": false, "r/* r/a/.kept": true, ".r/*.root .r/1.root": true,
		"r/** r/a/1": true, "r/** r/.snapshot/1": false, "r/**/* r/a/._1": false, "r/**/.s r/a/.s/1": true, ".r/** .r/1": true,
	} {
		if pattern, name, _ := strings.Cut(pair, " "); CoversVisible(pattern, name) != want {
			t.Errorf("%s covers %s: %v", pattern, name, !want)
		}
	}
}
