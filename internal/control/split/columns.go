package split

import (
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

func checkColumns(spec *api.TaskSpec) error {
	columns := spec.GetProgram().Selection()
	for _, name := range columns.GetColumns() {
		if name == "" || strings.ContainsFunc(name, isControl) {
			return invalid("--columns has %.200q, which is not the name of a column", name)
		}
	}
	switch {
	case columns != nil && spec.GetCount() > 0:
		return invalid("--columns names what is read of a job's inputs, and the task has none")
	case columns.NameBytes() > api.MaxColumnBytes:
		return invalid("the names in --columns take more than %s: use patterns such as 'HLT_*', or leave it out and tess will learn them", units.Size(api.MaxColumnBytes))
	}
	return nil
}
