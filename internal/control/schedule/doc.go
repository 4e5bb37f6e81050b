// Package schedule decides which job runs on which pilot, and which bytes cross which link.
//
// It is pure: it has no clock, socket or goroutine, time arrives through Advance, and map order
// decides nothing. Its decisions are proposals, which the queue checks again when they are logged.
// All its state can be recomputed or recalled, so a new leader starts with a new Scheduler.
// Times are in seconds, on any clock that does not go back.
//
// This package keeps the window of waiting jobs, takes events, and calls the packages below it. Each imports only those after it:
//
//	racing      stragglers, and better machines for them
//	ahead       what idle links copy before jobs ask for it
//	preemption  running jobs that give way or give up steps
//	matching    which job a slot gets, and how much of it
//	staging     which bytes cross each link, and what caches keep
//	state       jobs, pilots, users, files and links, with their indexes
//	balance     the division of work among regions
//	forecast    run times and reclaims
//	spec        inputs, decisions and weights
package schedule
