package datasets_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAPatternThatIsSlowToMatchInTheArchiveIsRefused(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for i := range 1000 {
		g.Write(g.Archive, fmt.Sprint("run/", strings.Repeat("a", 245), i), nil)
	}
	g.refuses("too long to match", "dataset", "add", "d", "run/"+strings.Repeat("{,}", 10)+"*"+strings.Repeat("a", 125)+"b")
	g.adds("run/"+strings.Repeat("a", 245)+"999", "run/*a999")
}
