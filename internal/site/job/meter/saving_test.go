package meter

import "testing"

// Bugs 6803 and 5761.
func TestAnAttemptIsSavingOnlyWhileItsImagesAreTaken(t *testing.T) {
	var m Meter
	if m.Saving() {
		t.Error("it has stored nothing")
	}
	if m.NoteForked(); !m.Saving() {
		t.Error("a racer's save does not count")
	}
	if m.NoteDeclined("it has a connection open"); m.Saving() {
		t.Error("it would be moved, and lose all since its last image")
	}
	if m.NoteDeclined(""); !m.Saving() {
		t.Error("it stays unsaved after the next image")
	}
}
