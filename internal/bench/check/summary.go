package check

import (
	"fmt"
	"strings"
)

// Summary is the report for a terminal.
func (r *Report) Summary() string {
	var b strings.Builder
	finish := "not finished"
	if r.FinishS != nil {
		finish = fmt.Sprintf("finished in %.1f s, %.3f times the bound", *r.FinishS, *r.FinishOverBound)
	}
	if r.Finish90S != nil {
		finish += fmt.Sprintf("; 90%% at %.1f s", *r.Finish90S)
	}
	fmt.Fprintf(&b, "%s: %d committed, %d failed, %d still queued; %s\n", r.Policy, r.Committed, r.Failed, r.StillQueued, finish)
	fmt.Fprintf(&b, "slot-seconds: %.0f computing, %.0f stalled (%.1f%% of bound), %.0f idle (%.0f of it overhead), %.0f redone\n",
		r.SlotS.Computing, r.SlotS.Stalled, 100*r.StalledShare, r.SlotS.Idle, r.OverheadSlotS, r.SlotS.Redone)
	fmt.Fprintf(&b, "links: %.0f MB in, %.2f%% of bytes read; worst refetch ratio %.3f\n", float64(r.InboundBytes)/1e6, 100*r.InboundOverRead, r.WorstRefetchRatio)
	if r.ArchiveBytes > 0 {
		fmt.Fprintf(&b, "archives: %.0f MB read, %.2f times what origins sent\n", float64(r.ArchiveBytes)/1e6, float64(r.ArchiveBytes)/float64(max(r.OriginBytes, 1)))
	}
	fmt.Fprintf(&b, "p99: slot wait %.3f s (settled %.3f s), small task's extra %.1f s; redone intervals %.2f (p99 %.2f); control gap %.2f s\n",
		r.SlotWaitP99S, r.SettledWaitP99S, r.SmallTaskExtraP99S, r.RedoIntervals.Mean, r.RedoIntervals.P99, r.ControlGapS)
	fmt.Fprintf(&b, "tasks' turnaround, median and p99: small %v; medium %v; large %v\n", r.Turnaround.Small, r.Turnaround.Medium, r.Turnaround.Large)
	if d := r.Delivery; d != nil {
		fmt.Fprintf(&b, "delivery: %d jobs of %d tasks, the last at %.1f s, %.3f times the bound\n", d.Jobs, d.Tasks, d.LastS, d.OverBound)
	}
	if p := r.Pieces; p != nil {
		fmt.Fprintf(&b, "steps: %d in %d jobs, up to %.0f a second; %d jobs were cut into %d pieces, and %d finished pieces ran again\n", p.Steps, p.Jobs, p.StepsPerS, p.Cut, p.Pieces, p.Lost)
	}
	if c := r.Reclaims; c.Interruptions+c.Displaced > 0 {
		fmt.Fprintf(&b, "reclaims: %d interruptions lost %.3f s with notice and %.2f s without; %d displacements lost %.3f s; retries added %.2f%% to origin bytes, and displaced jobs read another %.2f%%\n",
			c.Interruptions, c.LostNoticedS.Mean, c.LostUnwarnedS.Mean, c.Displaced, c.LostDisplacedS.Mean, 100*c.RetryOriginShare,
			100*float64(c.DisplacedOriginBytes)/float64(max(r.OriginBytes, 1)))
	}
	if l := r.Loans; l != nil {
		fmt.Fprintf(&b, "factories: %d pilots, empty %.1f%% of their time, with %.1f%% of their slots idle; slots that warm work waited for were %.1f%% filled three cycles after an offer, %.1f%% all night\n",
			l.Pilots, 100*l.EmptyShare, 100*l.IdleShare, 100*l.FilledAtFirst, 100*l.Filled)
	}
	if len(r.Machines) == 1 {
		m := r.Machines[0]
		fmt.Fprintf(&b, "machine: %.0f%% of %d cores busy, %.1f cores for the replay itself\n", 100*m.Busy, m.Cores, m.OwnCores)
	}
	for _, w := range r.Warnings {
		fmt.Fprintln(&b, "warning:", w)
	}
	for _, v := range r.Broken() {
		fmt.Fprintln(&b, "VIOLATION", v)
	}
	return b.String()
}
