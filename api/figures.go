package api

// A pilot runs on a machine that the grid does not control, and the leader sums its figures, multiplies them and loops over them.
// So all of them pass this gate first. One that no machine could have measured counts as unknown, and an amount as no more than any has.
// Steps are left to the queue, which knows each job's, and the size of an output to its receipts.

const (
	// longestS is longer than any attempt runs.
	longestS = 365 * 24 * 3600
	// mostCores is more than any machine has, and mostAmount is a pebibyte, or as many entries.
	mostCores  = 1 << 16
	mostAmount = 1 << 50
)

// measured makes 0 of any figure that is negative, no number, or not below a limit.
func measured(limit float64, figures ...*float64) {
	for _, f := range figures {
		if !(*f >= 0 && *f < limit) {
			*f = 0
		}
	}
}

func bounded[T int64 | uint64](amounts ...*T) {
	for _, n := range amounts {
		*n = min(max(*n, 0), mostAmount)
	}
}

// Fit brings all that a pilot says within bounds.
func (r *SyncRequest) Fit() {
	if r == nil {
		return
	}
	if left := r.TimeLeftS; left != nil {
		*left = min(*left, longestS)
		measured(2*longestS, left)
	}
	measured(longestS, &r.HoldS, &r.SetupS)
	bounded(&r.BacklogBytes, &r.SentBytes)
	r.GetMachine().fit()
	for _, h := range r.GetHeld() {
		h.fit()
	}
	for _, report := range r.GetReports() {
		report.Fit()
	}
}

func (m *Machine) fit() {
	if m == nil {
		return
	}
	bounded(&m.KeepBytes)
	if m.PerHour != nil {
		measured(mostAmount, m.PerHour)
	}
	if total := m.GetTotal(); total != nil {
		total.Cores, total.Gpus = min(total.GetCores(), mostCores), min(total.GetGpus(), mostCores)
		bounded(&total.MemoryBytes, &total.DiskBytes)
	}
}

func (h *Held) fit() {
	h.GetUsage().fit()
	bounded(&h.ResultBytes, &h.UnsentBytes)
	if pace := h.GetPace(); pace != nil {
		measured(longestS, &pace.TookS, &pace.EndedS)
		bounded(&pace.Entries)
	}
}

func (u *Usage) fit() {
	if u == nil {
		return
	}
	u.Unsaved, u.Refused, u.Declined = Clip(u.GetUnsaved()), Clip(u.GetRefused()), Clip(u.GetDeclined())
	measured(longestS, &u.WallS, &u.StalledS, &u.SavedS, &u.ResumedS)
	measured(longestS*mostCores, &u.CpuS)
	bounded(&u.PeakMemoryBytes, &u.ReadBytes, &u.MissedBytes, &u.KeptBytes, &u.SaveBytes, &u.StartedMs)
	bounded(&u.Entries)
}

func (r *Report) fitFigures() {
	r.GetUsage().fit()
	if part := r.GetPart(); part != nil {
		measured(longestS, &part.RanS, &part.WaitedS)
		bounded(&part.Size)
	}
	if parked := r.GetParked(); parked != nil {
		bounded(&parked.Size)
	}
}
