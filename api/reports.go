package api

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"
)

const (
	// MaxReport bounds a report, in bytes. It shares a request, a push and a command of the log with others.
	MaxReport = 1 << 20
	// maxSkippedDetail is how much of that may go on the inputs and reasons of skipped steps.
	maxSkippedDetail = MaxReport / 4
	// maxText bounds what a machine says in words.
	maxText = 1024
)

// Clip returns as much of a machine's words as the grid keeps.
func Clip(text string) string {
	if text = Text(text); len(text) <= maxText {
		return text
	}
	return strings.ToValidUTF8(text[:maxText-len("…")], "") + "…"
}

// Fit brings a report within MaxReport. Of many skipped steps the later ones keep only their numbers, since the allowance is
// counted from those and their inputs are in the job's plan. A report that is too large even so becomes its job's failure.
func (r *Report) Fit() {
	r.Reason = Clip(r.GetReason())
	r.fitFigures()
	detail := 0
	for i, s := range r.GetSkipped() {
		if detail += proto.Size(s); detail > maxSkippedDetail && i > 0 {
			s.Inputs, s.Reason = nil, ""
		}
	}
	if proto.Size(r) <= MaxReport {
		return
	}
	r.Reason = fmt.Sprintf("it left out %d steps, which is more than the grid can record of one job: split the task finer", len(r.GetSkipped()))
	r.Outcome, r.Skipped, r.Part = Outcome_OUTCOME_FAILED, nil, nil
}

// AsUpload lists the attempt of a report that must wait, so that the leader does not take it for lost.
func (r *Report) AsUpload() *Held {
	usage := r.GetUsage()
	if len(usage.GetReused()) > 0 { // which may be why the report is too large to send
		usage = proto.CloneOf(usage)
		usage.Reused = nil
	}
	return &Held{Id: r.GetId(), Phase: Held_PHASE_UPLOADING, Usage: usage}
}
