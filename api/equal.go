package api

import "fmt"

// Describe names two of them, unless the reader may not see their task.
func (e *EqualInputs) Describe() string {
	which := fmt.Sprintf("%q and %q of the dataset %s are equal", e.GetSameAs(), e.GetPath(), e.GetDataset())
	if e.GetPath() == "" {
		which = "two inputs are equal"
	}
	if e.GetMore() > 0 {
		which += fmt.Sprintf(" (and %d more files repeat another)", e.GetMore())
	}
	return fmt.Sprintf("in task %d, %s", e.GetTask(), which)
}
