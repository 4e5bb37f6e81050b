package cli

import (
	"testing"

	"example.org/tess/internal/syntax/condor"
)

func TestAFileSentWithASubmitFileArrivesOnlyAtTheTop(t *testing.T) {
	o := &taskOptions{Command: condor.Command(), Jobs: []jobOptions{{Args: words{"cat cards/a.txt"}}}}
	o.Send = list{"cards/a.txt"}
	if files := o.sent(); len(files) != 1 || files[0].Name != "" {
		t.Errorf("it is sent as %+v", files)
	}
}
