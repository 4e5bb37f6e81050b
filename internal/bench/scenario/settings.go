package scenario

// LeaseS is the one rule by which a replay derives its settings. Production's
// lease is a fifth of its save interval, but one that short would measure the
// replaying machine's scheduler, so it is at least 2 s and 20 round trips.
// The grid derives its other timers from the lease.
func (t *Topology) LeaseS() float64 {
	lease := max(2, t.CheckpointIntervalS/5)
	for _, r := range t.Regions {
		lease = max(lease, 20*r.RTTMs[t.ControlAt]/1000)
	}
	return lease
}

// HalfLifeS is fair share's half-life: as in production, a day to a save interval of 5 minutes.
func (t *Topology) HalfLifeS() float64 { return 288 * t.CheckpointIntervalS }

// Hours is the real time that so many of the scenario's seconds stand for, given a real save interval of 5 minutes.
func (t *Topology) Hours(seconds float64) float64 { return seconds / t.CheckpointIntervalS / 12 }

// GPUTag is what an operator gives the pilots that have GPUs, and what a user requires of a pilot for a job that needs one.
const GPUTag = "gpu"

// Streams reports whether the job's user would ask for its inputs as URLs.
func (j *Job) Streams() bool { return j.Fraction < 1 || j.Columns != "" }

// Reclaimable reports whether the site's admin would say that its machines can be taken back.
func (s Site) Reclaimable() bool { return s.Kind != University }

// MB is the unit of memory_mb.
const MB = 1 << 20

// SpoolBytes is the size of an origin's spool. It holds as many of the scenario's files as the default of 200 GB does of real ones.
func (s *Scenario) SpoolBytes() int64 { return 50 * s.meanFileBytes() }

// KeepBytesPerSlot is the disk in which a pilot keeps inputs. It holds as many of the scenario's files as the default of 20 GB does of real ones.
// Where the scenario does not say what reading costs, it keeps none.
func (s *Scenario) KeepBytesPerSlot() int64 {
	if !s.Extended() {
		return 0
	}
	return 5 * s.meanFileBytes()
}

func (s *Scenario) meanFileBytes() int64 {
	var bytes int64
	for i := range s.Files {
		bytes += s.Files[i].Size
	}
	return bytes / int64(max(len(s.Files), 1))
}
