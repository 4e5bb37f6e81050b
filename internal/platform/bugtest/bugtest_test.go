package bugtest

import "testing"

type verdict struct {
	testing.TB
	skipped, failed bool
}

func (v *verdict) Skip(...any)           { v.skipped = true }
func (v *verdict) Fatalf(string, ...any) { v.failed = true }

func TestAnUnexpectedPassFails(t *testing.T) {
	for _, shown := range []bool{true, false} {
		v := &verdict{TB: t}
		if Shows(v, shown, "it is wrong", 1); v.skipped != shown || v.failed == shown {
			t.Errorf("shown: %v, skipped: %v, failed: %v", shown, v.skipped, v.failed)
		}
	}
}
