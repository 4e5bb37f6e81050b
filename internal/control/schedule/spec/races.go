package spec

// Remedies are what is to be done about stragglers.
type Remedies struct {
	Races []Race
	Moves []AttemptID // to be asked to save and leave
	Stops []AttemptID // racers whose slots other work can use. Those count as free already.
}

// A Race is a binding beside a live attempt of the same steps.
type Race struct {
	Binding
	Of AttemptID
}
