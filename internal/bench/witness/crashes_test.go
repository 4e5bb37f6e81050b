package witness

import (
	"net/http/httptest"
	"testing"
)

func TestACrashIsGrantedToOneMachineAndToNoneThatIsCutOff(t *testing.T) {
	register := httptest.NewServer(new(Register))
	var one, other Witness
	one.ClaimAt(t.Context(), register.URL)
	other.ClaimAt(t.Context(), register.URL)
	if !one.claim("6a.0") || other.claim("6a.0") || one.claim("6a.0") || !other.claim("6a.1") {
		t.Error("each crash should be granted once")
	}
	if register.Close(); one.claim("6b.0") {
		t.Error("a crash was granted that no register has")
	}
}
