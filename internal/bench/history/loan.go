package history

// Loan is the start or end of a pilot that a factory asked for, on one of the scenario's machines.
type Loan struct {
	Pilot   string `json:"pilot"`   // as the grid knows it
	Machine string `json:"machine"` // the scenario's name for it
	Ended   bool   `json:"ended,omitempty"`
}
