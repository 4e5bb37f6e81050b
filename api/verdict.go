package api

import "fmt"

// The states of a Verdict. The first three follow from the task's jobs, the time and the judge's word, and only the rest are final.
const (
	VerdictPending = "pending" // its jobs have not all ended, or none has committed
	VerdictDue     = "due"     // as a request, this says that the judge is at work
	VerdictLapsed  = "lapsed"  // it is due, and the judge has not been heard for too long, or has said why it cannot go on
	VerdictPassed  = "passed"
	VerdictRefused = "refused"
	VerdictWaived  = "waived"
)

// Allows reports whether the task's outputs may be used. Those of a task that needs no verdict may.
func (v *Verdict) Allows() bool {
	return v == nil || v.GetState() == VerdictPassed || v.GetState() == VerdictWaived
}

// Describe says what a user of the task's outputs must know. It is empty if there is nothing.
func (v *Verdict) Describe() string {
	result := fmt.Sprint("the result of task ", v.GetTask())
	switch v.GetState() {
	case VerdictPending, VerdictDue:
		return result + " has yet to be checked by the Python session that sent it"
	case VerdictLapsed:
		if v.GetReason() != "" {
			return fmt.Sprintf("%s is unchecked so far, since %s. The check is tried again: "+
				"wait, or take it as it is with result(check=False) or `tess waive %d`", result, v.GetReason(), v.GetTask())
		}
		return fmt.Sprintf("%s is unchecked, since the copy of the Python session that was to check it has gone: "+
			"call tess.map again, or take it as it is with result(check=False) or `tess waive %d`", result, v.GetTask())
	case VerdictRefused:
		return result + " may be wrong, since " + v.GetReason()
	case VerdictPassed, VerdictWaived:
		if v.GetReason() != "" {
			return result + " is unchecked: " + v.GetReason()
		}
	}
	return ""
}

// Doubts tells of the tasks in a chain whose verdict is not a plain pass.
func (l *Lineage) Doubts() (sentences []string) {
	for _, v := range l.GetVerdicts() {
		sentences = append(sentences, v.Describe())
	}
	return sentences
}
