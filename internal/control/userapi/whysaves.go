package userapi

import (
	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// tellSaves says what an attempt that has ended did with its job's saves.
func tellSaves(a *api.Attempt, where string, lines *account) {
	u := a.GetUsage()
	human := func(seconds float64) string { return units.Duration(api.Duration(seconds)).Human() }
	if u.GetRefused() != "" {
		lines.say("%s could not go on from the program's image, and started it again, at no cost in tries: %s", where, u.GetRefused())
	} else if u.GetResumedS() > 0 {
		lines.say("%s went on from a save of %s of work", where, human(u.GetResumedS()))
	}
	if u.GetSaveSerial() > 0 && u.GetSaveNeeds() != "" {
		lines.say("%s ended with save %d, which has %s of work in %s", where, max(u.OwnSaves(), 1), human(u.GetSavedS()), units.Size(u.GetSaveBytes()).Human())
	}
	if u.GetDeclined() != "" {
		lines.say("%s could not save the program: %s", where, u.GetDeclined())
	}
}
