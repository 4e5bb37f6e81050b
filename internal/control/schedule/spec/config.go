package spec

// Config holds a Scheduler's settings.
type Config struct {
	Policy     string  // one of Policies; empty is the default
	Lease      float64 // the pilots' lease, from which short timers derive
	Interval   float64 // the default between saves, where time is scaled by more than the lease is; 0 is five leases
	HalfLife   float64 // of fair-share usage
	MaxRunning int     // jobs per user; 0 is no limit
	Window     int     // least number of waiting jobs to look at; 0 is the default
	Weights    Weights // the zero value is DefaultWeights
	// GroupWeights gives groups their shares, which their users divide. Any other user weighs 1.
	GroupWeights map[string]float64
	// Links and Egress are the operator's caps, in bytes a second, by region and by origin.
	Links, Egress map[string]float64
	// SiteLinks is what some sites' pilots can read together, in bytes a second.
	SiteLinks   map[string]float64
	SharedLinks []SharedLink
}

// A SharedLink caps some regions' links together, each way.
type SharedLink struct {
	Rate    float64
	Regions []string
}

// The policies. The last two exist for comparison: they stage nothing, and neither cut nor preempt.
const (
	Planned   = "planned"
	WarmFirst = "warm-first"
	Blind     = "blind"
)
