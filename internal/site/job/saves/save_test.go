package saves

import (
	"testing"

	"example.org/tess/internal/site/job/outputs"
)

func TestASaveOfTheFirstFormatIsRead(t *testing.T) {
	s, err := readNote([]byte(`{"version":1,"steps":3,"ran_ns":5}`))
	if err != nil || s.Next() != 3 || s.Ran != 5 || s.Confine(0, 4, 100) != nil || s.Confine(0, 2, 100) == nil {
		t.Errorf("got %+v, %v", s, err)
	}
}

// Pilots of other releases read it.
func TestANoteHoldsOnlyWhatItsFormatNames(t *testing.T) {
	done := Finished{End: 2, Idle: new(false), Printed: [2]int64{3, 4}, Ran: 5, Outputs: []outputs.File{{Name: "out", Data: []byte("x")}}}
	p, err := (&Save{Progress: Progress{Done: []Finished{done}, Ran: 6}}).Parcel(nil)
	const want = `{"version":3,"steps":1,"ran_ns":6,"runs":[{"end":2,"idle":false,"printed":[3,4],"ran_ns":5}],"vetted":true}`
	if err != nil || string(p.Note) != want {
		t.Errorf("got %s, %v", p.Note, err)
	}
}
