package queue

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/platform/bugtest"
)

// A replay founds its grid with its own code, and so with this command, whichever build it then starts.
func TestRelease06CanOpenAGridThatAReplayHasFounded(t *testing.T) {
	first := &Command{}
	if err := proto.Unmarshal(EncodeUpgrade(), first); err != nil {
		t.Fatal(err)
	}
	bugtest.Shows(t, first.GetVersion() > formatPast05, "2402: the new grid's queue has a format that release 0.6 refuses", first)
}
