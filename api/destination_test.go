package api

import (
	"strings"
	"testing"
)

func TestASuggestedExportQuotesItsFolder(t *testing.T) {
	for to, want := range map[string]string{"eos:/ada/skim-1.0": "eos:/ada/skim-1.0", "eos:/my $(skim)": "'eos:/my $(skim)'", "eos:/ada's": `'eos:/ada'\''s'`} {
		if got := (&DeliveryStatus{To: to, State: DeliveryStopped}).Describe(7); !strings.Contains(got, "`tess export 7 "+want+"`") {
			t.Errorf("want %s in %q", want, got)
		}
	}
}
