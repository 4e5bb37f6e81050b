package scenario

// FactoryCycleS is a factory's cycle in a replay: as in production a tenth of
// the save interval, but at least a quarter of the lease, since a pilot takes as long to start at any scale.
func (t *Topology) FactoryCycleS() float64 { return max(t.CheckpointIntervalS/10, t.LeaseS()/4) }
