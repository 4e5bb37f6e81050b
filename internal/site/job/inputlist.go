package job

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/api"
)

// listInputs puts the description of a gathering job's inputs in a file, since a variable may be too small for it.
func (a *Attempt) listInputs() error {
	list, gathers := a.b.GetProgram().GetEnv()[api.InputsVariable]
	if !gathers {
		return nil
	}
	file := filepath.Join(a.box.Inputs(), "inputs.json")
	a.env = slices.DeleteFunc(slices.Clone(a.env), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		return name == api.InputsVariable || name == api.InputsFileVariable
	})
	value := list
	if len(list) > api.LongestVariable { // a program that expects the list must fail, and not find it empty
		value = a.box.Inside(file)
	}
	a.env = append(a.env, api.InputsVariable+"="+value, api.InputsFileVariable+"="+a.box.Inside(file))
	return os.WriteFile(file, []byte(list), 0o644)
}
