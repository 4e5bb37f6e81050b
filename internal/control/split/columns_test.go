package split

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestNamedColumnsMakeAPathFetchWhatIsRead(t *testing.T) {
	for stream, want := range map[bool]api.StreamAs{false: api.StreamAs_STREAM_AS_FILE, true: api.StreamAs_STREAM_AS_HTTP} {
		frozen, err := Freeze(&api.TaskSpec{Datasets: []string{"d"}, Program: &api.Program{Command: []string{"a"}, Stream: stream, Columns: []string{"Muon_*"}}})
		if got := frozen.GetProgram().Streaming(); err != nil || got != want || frozen.GetProgram().StreamsUnasked() == stream {
			t.Errorf("got %v, %v, want %v", got, err, want)
		}
	}
}

func TestColumnsThatCannotBeMeantAreRefused(t *testing.T) {
	for name, want := range map[string]string{"": "not the name", "a\nb": "not the name", strings.Repeat("a", api.MaxColumnBytes): "use patterns"} {
		_, err := Freeze(&api.TaskSpec{Datasets: []string{"d"}, Program: &api.Program{Command: []string{"a"}, Columns: []string{name}}})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %q", name, err, want)
		}
	}
}
