package glob

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestPatternsThatWouldTakeLongAreRefused(t *testing.T) {
	for _, pattern := range []string{
		strings.Repeat("{,}", 40), "*" + strings.Repeat("{,x}", 32_000), strings.Repeat("{x}", 5000), strings.Repeat("{", 5000) + strings.Repeat("}", 5000),
		"[{]" + strings.Repeat("{,}{,},", 30), "{a,{b,c}" + strings.Repeat("{d,e}", 10) + "}",
	} {
		if _, err := Find(fstest.MapFS{}, pattern); Check(pattern) == nil || err == nil {
			t.Errorf("%.40s… passes", pattern)
		}
	}
	for _, pattern := range []string{
		strings.Repeat("{a,b}", 10), "run{" + strings.Repeat("316995,", 500) + "1}/*.root", strings.Repeat(`\{,\}`, 100), strings.Repeat("a,", 10_000), "[{]{a,b}",
	} {
		if err := Check(pattern); err != nil {
			t.Errorf("%.40s…: %v", pattern, err)
		}
	}
}
