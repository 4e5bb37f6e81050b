package schedule

// The weights of the links' plan. As in weights.go, none has a unit.
const (
	// A region's price is its level over the average, to this power.
	steepness = 2.5
	// A region yields a job to another that holds it and is this much cheaper.
	tolerance = 0.1
	// It also yields to one that does not hold it, if that has less than hungry times its level and the job's
	// data carries at least mobility times the work per byte of what that link is staging.
	hungry   = 0.55
	mobility = 0.5
	// coldPrice stands for the price of a job with no home.
	coldPrice = 2
	// insurance is the gain of a second copy where no price asks for one, since slots may move.
	insurance = 0.06
	// A job that a region has almost all of counts 1+finishing times as much there as one that it has none of.
	finishing = 3

	// A region starves whose own jobs will last less than starveSpan typical ones. It then goes by prices for
	// only 1-starveGain of a job's gain, and gives up starveEase of its bonus for first copies.
	starveSpan = 0.9
	starveGain = 0.8
	starveEase = 0.4
	// Idle slots cost nothing once the links need slackUntil times as long as the slots, and in full below slackBelow.
	slackBelow = 0.8
	slackUntil = 1.4
	// copyToll comes off the gain of a second copy when idle slots cost nothing.
	copyToll = 2

	// A region is needy that wants needyShare of the work per byte of its link that the neediest does. Jobs are
	// earmarked once feeding such regions takes earmarkFrom of their links' time, and firmly from earmarkFull.
	// Other regions then discount them by earmarkDiscount.
	needyShare      = 0.6
	earmarkFrom     = 0.15
	earmarkFull     = 0.4
	earmarkDiscount = 0.6

	// firstCopy scales the bonus of bytes that no region has. A region with less work than the average
	// gets a part of it, its level's ratio to the power easeCurve, so that it feeds itself first; but at
	// least strainShare of it when the links are what holds the night up.
	firstCopy   = 9
	easeCurve   = 1.6
	strainShare = 0.12
	// The bonus grows with the links' strain to the power strainCurve; by firstDone if the file completes its
	// job; and by lateGain times the square of the job's pressure, so that the longest jobs get their data first.
	strainCurve = 0.3
	firstDone   = 0.3
	lateGain    = 4.5

	// A link waits for its turn at an origin if what it wants there is worth holdOut times the alternative.
	holdOut = 4
	// An origin's pace counts originFirst times a region's, or originLast times once what only it has
	// will take it originNeeded of the horizon.
	originFirst  = 1.25
	originLast   = 0.6
	originNeeded = 0.45
	// A region lends nothing while its outputs leave less than leastLoan of its way out.
	leastLoan = 0.4
	// hungerPenalty keeps jobs that are due off the links of regions that are running dry.
	hungerPenalty = 20
	// statedWait is the number of typical jobs' lengths after which a job with no home is due.
	statedWait = 8
	// missShare is the part of a link that jobs which are not ready may use while it has files to stage,
	// and idleMissShare the part while it has none.
	missShare     = 0.27
	idleMissShare = 0.8
)
