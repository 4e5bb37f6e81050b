package schedule

// The planner's weights. None has a unit: times are measured against the typical job's length or against
// the time that the queue will take, and prices against the grid's average.
const (
	// A job's urgency is its length at worst, and more by these parts: of its wait; of a typical length for each
	// further slot that it takes; of its own length if it cannot save, or if no job of its task
	// has finished; and of a typical length if it is its task's scout.
	ageWeight     = 0.02
	widthWeight   = 0.5
	unsavedWeight = 0.75
	unknownWeight = 0.1
	scoutWeight   = 3
	// scouts is how many of a task's jobs go early, to show how long the others take.
	scouts = 3
	// A job's length is taken at so many deviations above its mean, and more once it has overrun that. Its
	// task's spread is blended with the usual one as if spreadPrior jobs had shown that.
	deviations  = 2
	overrun     = 3
	spreadPrior = 4

	// A job's pressure is its urgency over the time that the queue will take. Past these it goes first among its
	// user's jobs; goes before fair share; is no longer yielded; may risk a reclaim; and has pilots drain for it.
	pressureFirst    = 0.3
	pressureCritical = 0.4
	pressureNoYield  = 0.9
	pressureRisk     = 1.5
	pressureDrain    = 1.1
	// drainWaste is the idle time worth spending on a job at pressure 1, over a typical job's of its width.
	drainWaste = 0.1

	// A job displaces others once its time is over pressureDisplace of the queue's, if they have displaceGap typical
	// lengths less to go. One that cannot save counts unsavedLead of its length more. No job gives way
	// more than maxDisplaced times, and until the queue is down to endgameRuns typical lengths it goes first afterwards.
	pressureDisplace = 0.8
	displaceGap      = 0.3
	unsavedLead      = 1
	maxDisplaced     = 4
	endgameRuns      = 8
	// A wide job displaces narrower ones past pressureCramp, or when its class has starved for crampAfter of the time
	// that would start a drain. They must have less than crampLimit of the queue's time to go. Pilots
	// drain instead where there are fewer than leastMovable movable runs to a busy core.
	pressureCramp = 0.6
	crampAfter    = 0.5
	crampLimit    = 0.7
	leastMovable  = 0.25

	// A running job moves to an idle region if it has migrateLeft typical lengths to go.
	migrateLeft = 0.25
	// No job is displaced that has waited for its inputs for restartShare of a typical length.
	restartShare = 0.1
	// displacePace bounds the displacements in a region, for each core and typical length.
	displacePace = 1

	// A user is light whose claim is below this part of the average.
	lightClaim = 0.35
	// Among critical jobs, theirs count as longer by lightLead of the queue's time.
	lightLead = 2
	// A wide job takes room from a narrow one if its user's share is within this factor of the waterline.
	turnMargin = 1.05
	// A user's lag counts in full from 1.5/lagFrom of the window's work. It adds lagGain times itself to the gain
	// of a copy, and above lagNoYield that user's jobs are not yielded. Above lagFirst they go before
	// others' critical jobs, and pilots drain for the wide ones as for a job at lagPressure.
	lagFrom     = 8
	lagGain     = 4
	lagNoYield  = 0.05
	lagFirst    = 0.015
	lagPressure = 0.7
)
