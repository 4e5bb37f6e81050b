package glob

import "example.org/tess/api"

// Steps is what must be known of a task's layout to choose among its outputs.
// A job that had one step has no folder step-K, so a pattern must fit whichever way the jobs were cut.
type Steps struct {
	InJob  bool // the output's job has a folder for each step
	InTask bool // some job has
}

// Picks reports whether a pattern fits an output's name, with or without the folder of its step.
func (s Steps) Picks(pattern, name string) bool {
	other := name
	if s.InJob {
		_, other, _ = api.CutStep(name)
	} else if s.InTask && api.LogStream(name) == "" { // logs belong to no step
		other = "step-0/" + name
	}
	return Picks(pattern, name) || other != name && Picks(pattern, other)
}

// StepsByName is the layout of an output of whose job nothing else is known.
func StepsByName(name string, inTask bool) Steps {
	_, _, inJob := api.CutStep(name)
	return Steps{InJob: inJob, InTask: inTask}
}
