package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"example.org/tess/api"
)

// chainOptions says what a task waits for, and which failures it bears. Each YAML key is also the name of a flag.
type chainOptions struct {
	After      list   `yaml:"after"`
	InputTask  list   `yaml:"input-task"`
	Glob       string `yaml:"glob"`
	Gather     bool   `yaml:"gather"`
	SkipFailed string `yaml:"skip-failed"`
	HardTime   bool   `yaml:"hard-time"`
	FinalExit  uint32 `yaml:"final-exit"`

	NeedsVerdict bool `yaml:"needs-verdict"`
}

func (o *chainOptions) addFlags(f *pflag.FlagSet) {
	f.Var(&o.After, "after", "start when this `TASK` is done, and be held while it has failed; may repeat (at most 1000)")
	f.Var(&o.InputTask, "input-task", "as --after, and run over that `TASK`'s outputs, never mixing their datasets or labels; may repeat")
	f.StringVar(&o.Glob, "glob", "", "with --input-task, only the outputs that match `GLOB` (default all but stdout and stderr)")
	f.BoolVar(&o.Gather, "gather", false, "with --input-task, give one job all the outputs; the file $TESS_INPUTS_FILE has each one's dataset and labels as JSON")
	f.StringVar(&o.SkipFailed, "skip-failed", "", "be done without up to `N` steps that fail for good, or a share such as 1%, rounded down; a file that is left out whole is one step; manifests list them (default 0)")
	f.BoolVar(&o.HardTime, "hard-time", false, "fail a job that runs out of --time, instead of trying again with twice as much")
	f.Uint32Var(&o.FinalExit, "final-exit", 0, "fail a job whose program exits with this `CODE`, instead of trying again")
	f.BoolVar(&o.NeedsVerdict, "needs-verdict", false, "for the Python package: the task is not done until tess judge has passed it")
	_ = f.MarkHidden("needs-verdict") // which has just been defined
}

func (o *chainOptions) applyChain(spec *api.TaskSpec) error {
	var afterErr, inputErr, skipErr error
	spec.After, afterErr = taskNumbers("after", o.After)
	spec.InputTasks, inputErr = taskNumbers("input-task", o.InputTask)
	spec.SkipFailed, spec.SkipFailedPercent, skipErr = parseAllowance(o.SkipFailed)
	spec.Glob, spec.Gather, spec.HardTime, spec.FinalExit = o.Glob, o.Gather, o.HardTime, o.FinalExit
	spec.NeedsVerdict = o.NeedsVerdict
	return errors.Join(afterErr, inputErr, skipErr)
}

func taskNumbers(option string, values []string) (tasks []uint64, _ error) {
	for _, value := range values {
		for word := range strings.SplitSeq(value, ",") {
			task, err := strconv.ParseUint(strings.TrimSpace(word), 10, 64)
			if err != nil || task == 0 {
				return nil, fmt.Errorf("%s %q: name a whole task, such as 17", option, value)
			}
			tasks = append(tasks, task)
		}
	}
	return tasks, nil
}

func parseAllowance(text string) (steps uint32, percent float64, err error) {
	number, isShare := strings.CutSuffix(strings.TrimSpace(text), "%")
	var count uint64
	if isShare {
		percent, err = strconv.ParseFloat(strings.TrimSpace(number), 64)
	} else if text != "" {
		count, err = strconv.ParseUint(number, 10, 32)
	}
	if err != nil || !(percent >= 0 && percent <= 100) {
		return 0, 0, fmt.Errorf("skip-failed %q: give a number of steps, such as 3, or a share of them, such as 1%%", text)
	}
	return uint32(count), percent, nil
}
