package queue

import "example.org/tess/api"

// These are exported for the comparison with package retry.

// Blamed is blamed.
func (h *History) Blamed(a *api.Attempt, skipped []*api.Skipped) []*Run { return h.blamed(a, skipped) }

// Count is count.
func (h *History) Count(runs []*Run, progressed bool) string { return h.count(runs, progressed) }
