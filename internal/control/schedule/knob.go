package schedule

// The planner's weights.
const (
	steepness   = 3
	tolerance   = 0.1
	coldPrice   = 1.5
	coldBonus   = 16
	insurance   = 0.05
	critical    = 0.4
	wideBonus   = 0.5
	mobility    = 0.4
	hungry      = 0.6
	statedWait  = 8
	ageWeight   = 0.1
	missBudget  = 0.4
	originSlack = 1.05
	patienceK   = 2
	holeK       = 1.05
	drainK      = 0.1
	scoutK      = 3
	shrinkK     = 0.3
	linkK       = 1
	strainK     = 0.3
	lightK      = 0.5
	dueK        = 3
	cautionK    = 2
	pressK      = 1
	waryK       = 0.5
	unknownK    = 0.3
	sharp       = 1
	urgK        = 1
	easeK       = 2
	noFair      = 0
	critYield   = 0.55
	holdOut     = 4
)
