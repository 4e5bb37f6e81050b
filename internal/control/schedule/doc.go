// Package schedule decides which job runs on which pilot, and which bytes cross which link.
//
// It is pure: it has no clock, socket or goroutine, time arrives through Advance, and map order
// decides nothing. Its decisions are proposals, which the queue checks again when they are logged.
// All its state can be recomputed or recalled, so a new leader starts with a new Scheduler.
// Times are in seconds, on any clock that does not go back.
package schedule
