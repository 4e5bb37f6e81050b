package cli

import (
	"errors"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"example.org/tess/internal/syntax/units"
)

func TestOutputsAreNotKeptForMinutesWhereMonthsMayBeMeant(t *testing.T) {
	if err := new(keepTime).Set("6m"); !errors.Is(err, units.ErrMonthsOrMinutes) {
		t.Errorf("--keep 6m gave %v", err)
	}
	if err := yaml.Unmarshal([]byte("keep_outputs: 6m"), new(settingsEntry)); !errors.Is(err, units.ErrMonthsOrMinutes) {
		t.Errorf("keep_outputs: 6m gave %v", err)
	}
	for text, want := range map[string]string{"6min": "keep_outputs: 6min", "90m": "keep_outputs: 1h30m", "forever": "{}", "0": "{}"} {
		var read settingsEntry
		err := yaml.Unmarshal([]byte("keep_outputs: "+text), &read)
		if written, _ := yaml.Marshal(read); err != nil || strings.TrimSpace(string(written)) != want {
			t.Errorf("%s is written again as %s, %v", text, written, err)
		}
	}
}
