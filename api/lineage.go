package api

import (
	"fmt"
	"strings"
)

// Omissions counts what is left out.
func (l *Lineage) Omissions() uint64 { return uint64(len(l.GetLeftOut())) + l.GetMoreLeftOut() }

// Summary says in one line what is left out. It is empty if nothing is.
func (l *Lineage) Summary() string {
	if len(l.GetLeftOut()) == 0 {
		return ""
	}
	first := l.GetLeftOut()[0].Describe()
	if more := l.Omissions() - 1; more > 0 {
		return fmt.Sprintf("%s; and %d more", first, more)
	}
	return first
}

// Describe says what is left out, and why.
func (o *Omission) Describe() string {
	what := fmt.Sprintf("task %d", o.GetTask())
	if o.Job != nil {
		what = fmt.Sprintf("job %d.%d", o.GetTask(), o.GetJob())
	}
	const few = 3
	if inputs := o.GetInputs(); len(inputs) > few {
		what += fmt.Sprintf(" (%s and %d more)", strings.Join(inputs[:few], ", "), len(inputs)-few)
	} else if len(inputs) > 0 {
		what += fmt.Sprintf(" (%s)", strings.Join(inputs, ", "))
	}
	return what + ": " + o.GetReason()
}
