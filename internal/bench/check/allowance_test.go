package check

import (
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/platform/bugtest"
)

func TestASmallRefetchThatNoFaultExplainsFailsTheCheck(t *testing.T) {
	st := newStory()
	st.add(9.5, history.Entry{Sent: &history.Sent{Region: "r", File: "cold", Length: fileSize / 60}})
	r := st.judge()
	bugtest.Shows(t, r.Regions["r"].UnexcusedBytes > 0 && len(r.Broken()) == 0, "953: the check of P4 passes", r.Broken())
}
