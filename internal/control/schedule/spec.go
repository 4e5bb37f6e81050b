package schedule

import "example.org/tess/internal/control/schedule/spec"

// Callers need import only this package. See package spec for what these mean.
type (
	Config     = spec.Config
	SharedLink = spec.SharedLink
	Binding    = spec.Binding
	Remedies   = spec.Remedies
	Race       = spec.Race
	Trim       = spec.Trim
	Orders     = spec.Orders
	Stage      = spec.Stage
	Columns    = spec.Columns
	Held       = spec.Held
	Rank       = spec.Rank
	Ranked     = spec.Ranked
	Traffic    = spec.Traffic
	Dismissal  = spec.Dismissal
	JobID      = spec.JobID
	AttemptID  = spec.AttemptID
	Task       = spec.Task
	Job        = spec.Job
	Saving     = spec.Saving
	Place      = spec.Place
	Input      = spec.Input
	Source     = spec.Source
	Resources  = spec.Resources
	Needs      = spec.Needs
	Usage      = spec.Usage
	Machine    = spec.Machine
	Weights    = spec.Weights
)

// Constants of package spec.
const (
	Whole         = spec.Whole
	MaxSelections = spec.MaxSelections
	ScannedOnce   = spec.ScannedOnce
	HeldElsewhere = spec.HeldElsewhere
	Ordinary      = spec.Ordinary
	Wanted        = spec.Wanted
	NeededSoon    = spec.NeededSoon
	Pinned        = spec.Pinned
	Planned       = spec.Planned
	WarmFirst     = spec.WarmFirst
	Blind         = spec.Blind
)

// DefaultWeights returns the tuned weights.
func DefaultWeights() Weights { return spec.DefaultWeights() }
