package api

import (
	"fmt"
	"strings"
)

// LogCut stands between the start and the end of a log whose middle was not kept.
const LogCut = "\n[tess: output is left out here, because it passed the grid's limit]\n"

// MaxLogTail is the most that a pilot keeps of the end of a log that it cuts.
const MaxLogTail = 256 << 10

// LogSeam stands between the logs of two runs of a program, if the later went on from a save that the earlier made as it ran.
// Only the program knows which lines its state accounts for, so the two cannot be made into one. A job stores them apart, as LogOfRun names them.
const LogSeam = "\n[tess: the program started again here from its last save, so lines nearby may be repeated or missing]\n"

// LogOfRun counts runs from 1. The stream's name is then a folder, so whatever takes it for the whole log fails.
func LogOfRun(stream string, run int) string { return fmt.Sprintf("%s/%03d", stream, run) }

// LogStream is "stdout" or "stderr" if a job's file is that log or one run's, and otherwise "". No output may have such a name.
func LogStream(name string) string {
	if top, _, _ := strings.Cut(name, "/"); top == "stdout" || top == "stderr" {
		return top
	}
	return ""
}
