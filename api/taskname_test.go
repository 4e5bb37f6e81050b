package api

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestNamesFitAsARegularExpressionSays(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	word := func(letters []rune) string {
		text := make([]rune, draw.IntN(7))
		for i := range text {
			text[i] = letters[draw.IntN(len(letters))]
		}
		return string(text)
	}
	for range 20_000 {
		pattern, name := word([]rune("aμ/[**?")), word([]rune("aaμ/[*"))
		want := regexp.MustCompile("^" + strings.NewReplacer(`\*`, ".*", `\?`, ".").Replace(regexp.QuoteMeta(pattern)) + "$").MatchString(name)
		if NameFits(pattern, name) != want {
			t.Fatalf("%q fits %q: not %t", name, pattern, want)
		}
	}
}
