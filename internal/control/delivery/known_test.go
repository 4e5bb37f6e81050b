package delivery

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestASuggestedExportQuotesItsFolder(t *testing.T) {
	got := (&api.DeliveryStatus{To: "eos:/my $(skim)", State: api.DeliveryStopped}).Describe(7)
	bugtest.Shows(t, strings.Contains(got, "tess export 7 eos:/my $(skim)"), "3407: the export that is suggested for a stopped delivery does not quote its folder", got)
}
