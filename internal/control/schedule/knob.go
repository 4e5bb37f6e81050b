package schedule

// The planner's weights.
const (
	steepness   = 2.5
	tolerance   = 0.1
	coldPrice   = 2
	coldBonus   = 16
	insurance   = 0.08
	critical    = 0.4
	wideBonus   = 0.5
	mobility    = 0.4
	hungry      = 0.6
	statedWait  = 8
	ageWeight   = 0.04
	missBudget  = 0.4
	originSlack = 1.05
	patienceK   = 2
	lateK       = 0.7
	lagK        = 4
	lagYield    = 0.05
	bigK        = 8
	holeK       = 1.05
	drainK      = 0.1
	scoutK      = 3
	shrinkK     = 0.3
	linkK       = 1
	strainK     = 0.3
	lightK      = 0.5
	dueK        = 5
	cautionK    = 2
	pressK      = 1
	waryK       = 0.5
	unknownK    = 0.3
	sharp       = 1
	urgK        = 1
	easeK       = 1.5
	noFair      = 0
	critYield   = 0.8
	holdOut     = 4
)
