package schedule

// The weights of the caches' room, and of refetching. As in weights.go, none has a unit.
const (
	// A cache is tight when jobs need tightShare of it. Ranks are then brought up to date at once, and not by the sweep.
	tightShare = 0.6
	// A region is clogged when cloggedShare of its caches is stranded. Jobs that it has not begun are then worth
	// unbegunWorth, or the cube of that if it is not thrifty.
	cloggedShare = 0.1
	unbegunWorth = 0.1
	// A job that needs more than largestJob of a cache passes through, and passingShare of the region's caches is set aside for it.
	largestJob   = 0.95
	passingShare = 0.25

	// A region is thrifty while it has spent under thriftShare of its first fetches on second ones. It is frugal
	// after that, or from the start if it is likely to lose crampedShare of what it fetches.
	thriftShare  = 0.04
	crampedShare = 0.3
	// Unless it is frugal, its link evicts what jobs wait for as a matter of course, if it has work for under
	// lowWork typical jobs, or the links' strain is over strainAt.
	lowWork  = 1
	strainAt = 0.9
	// A frugal link prefers a job to one of a more valuable file only if it retires leanMargin times as much.
	leanMargin = 1.01
	// A frugal region's slots first stand idle for patienceRuns typical jobs.
	// After blockedRuns more it evicts even what ready jobs need, since those are not being started.
	patienceRuns = 8
	blockedRuns  = 2
	// Past refetchShare it refetches only for jobs that no other region could complete. They are worth deferredWorth, and
	// once they are due their bytes count dueRefetchCost times against the due jobs' half of the link, as do any of a frugal link's.
	refetchShare   = 0.1
	deferredWorth  = 1e-4
	dueRefetchCost = 8
	// A link lingers once it has brought fullShare of what its caches hold, if lingerShare of its distinct bytes may have
	// to come again. It stops when a job has waited lingerWaits times as long as makes it due.
	fullShare   = 0.9
	lingerShare = 0.15
	lingerWaits = 3
)
