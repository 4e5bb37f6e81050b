package state

import (
	"testing"

	"example.org/tess/internal/control/schedule/spec"
)

func TestASiteThatIsAvoidedAsAWholeComesAfterEveryOther(t *testing.T) {
	failed, beside, elsewhere := spec.Place{Host: "a/0", Pilot: "p"}, spec.Place{Host: "a/1", Pilot: "q"}, spec.Place{Host: "b/0", Pilot: "r"}
	j := &Job{Avoid: []spec.Place{failed, spec.WholeSite("a")}}
	if j.novelty(failed) != SamePilot || j.novelty(beside) != badSite || j.novelty(elsewhere) != otherHost {
		t.Error(j.novelty(failed), j.novelty(beside), j.novelty(elsewhere))
	}
}
