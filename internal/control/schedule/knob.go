package schedule

// The planner's weights.
const (
	steepness   = 3
	tolerance   = 0.1
	coldPrice   = 1.5
	coldBonus   = 0.3
	insurance   = 0.05
	critical    = 0.5
	wideBonus   = 0.5
	mobility    = 0.6
	hungry      = 0.3
	closeness   = 3
	statedWait  = 4
	ageWeight   = 0.1
	missBudget  = 0.4
	originSlack = 1.05
	stickiness  = 1
	wideShare   = 0.35
	patienceK   = 0.5
)
