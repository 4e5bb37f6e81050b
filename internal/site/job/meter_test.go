package job

import (
	"testing"

	"example.org/tess/internal/platform/waittest"
)

func TestARunningProgramShowsItsCPUAndMemory(t *testing.T) {
	a := newMachine(t).start(shell("while :; do :; done"))
	waittest.Until(t, "it shows some", func() bool { return a.Usage().GetCpuS() > 0 && a.Usage().GetPeakMemoryBytes() > 0 })
}
