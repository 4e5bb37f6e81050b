package results

import (
	"example.org/tess/api"
)

// Reused says what a job took from an earlier one, instead of running it.
type Reused struct {
	Task   uint64   `json:"task"`
	Job    uint32   `json:"job"`
	Inputs []string `json:"inputs"`          // of which some or all steps were taken
	Whole  bool     `json:"whole,omitempty"` // nothing ran, not even a merge
}

// ReusedBy lists what a committed job took from others.
func ReusedBy(job *api.Job) (list []Reused) {
	inputs := job.GetInputs()
	for _, r := range Attempt(job).GetUsage().GetReused() {
		entry, per := Reused{Task: r.GetTask(), Job: r.GetJob(), Whole: r.GetWhole(), Inputs: []string{}}, int(r.GetStepsPerInput())
		if per == 0 {
			entry.Inputs = append(entry.Inputs, inputs...)
		} else {
			next := 0
			for _, same := range r.GetSteps() {
				for next = max(next, int(same.GetFirst())/per); next < len(inputs) && next*per < int(same.GetEnd()); next++ {
					entry.Inputs = append(entry.Inputs, inputs[next])
				}
			}
		}
		list = append(list, entry)
	}
	return list
}
