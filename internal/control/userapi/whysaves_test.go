package userapi

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestSavesResumesAndRefusalsAreTold(t *testing.T) {
	const class = api.ClassTag + "x"
	attempts := []*api.Attempt{
		{Usage: &api.Usage{Saves: 2, SaveSerial: 2, SavedS: 600, SaveNeeds: class, SaveBytes: 5e6}},
		{Usage: &api.Usage{Saves: 2, SaveSerial: 2, SavedS: 900, SaveNeeds: class, ResumedS: 600}},
		{Id: &api.AttemptID{Attempt: 3}, Usage: &api.Usage{Saves: 1, Refused: "a library differs", Declined: "it has a socket"}},
	}
	var lines account
	for _, a := range attempts {
		tellSaves(a, "it", &lines)
	}
	for _, want := range []string{"save 2, which has 10m of work in 5 MB", "went on from a save of 10m", "save 1, which has 15m", "no cost in tries: a library differs", "could not save the program: it has a socket"} {
		if text := strings.Join(lines, "\n"); !strings.Contains(text, want) {
			t.Errorf("%q is not in:\n%s", want, text)
		}
	}
	if s := api.SavingOf(attempts); s.Saves != 3 || s.Resumes != 1 || strings.Join(s.Refusals, "") != "attempt 3: a library differs" || !s.Images {
		t.Errorf("the manifest gets %+v", s)
	}
}
