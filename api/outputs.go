package api

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// How a job that gathers outputs is told of each.
const (
	InputsVariable     = "TESS_INPUTS"      // a JSON list, or if that is longer than LongestVariable, the same as InputsFileVariable
	InputsFileVariable = "TESS_INPUTS_FILE" // the path of a file that holds the list
	LongestVariable    = 120 << 10          // Linux takes 128 KiB
)

// RecordName is the output in which a skim of the Python package keeps its counts and checks. Like a log, it is no data.
const RecordName = "tess-record.pickle"

// EmptySuffix follows the name of such a skim's file if its job has neither events nor known columns. hadd and pyarrow read
// all files by the first one's columns, so a pattern for the others must not match it.
const EmptySuffix = ".empty"

// KeepsSteps reports whether a job of so many steps keeps each one's outputs in a folder step-K.
func KeepsSteps(p *Program, steps int) bool {
	return p.GetKeepSteps() || steps > 1 && (len(p.GetMerge()) == 0 || len(p.GetOutputs()) == 0)
}

// CutStep divides the name of an output in a folder step-K. It returns any other name whole.
func CutStep(name string) (step uint64, rest string, found bool) {
	folder, rest, inside := strings.Cut(name, "/")
	number, isStep := strings.CutPrefix(folder, "step-")
	if step, err := strconv.ParseUint(number, 10, 32); inside && isStep && err == nil {
		return step, rest, true
	}
	return 0, name, false
}

// CompareOutputs orders the names of one job's outputs, with those of its steps in step order.
func CompareOutputs(a, b string) int {
	padded := func(name string) string {
		if step, rest, found := CutStep(name); found {
			return fmt.Sprintf("step-%010d/%s", step, rest)
		}
		return name
	}
	return cmp.Compare(padded(a), padded(b))
}
