// Package hours records where the time of each task and of the whole grid went, by cause.
//
// The leader's Clerk takes the notes. It has no clock, socket or goroutine.
//
//   - A task's time is shared, at each moment, among its unfinished jobs. How many run, upload and wait is known at every event.
//     Why they wait is sampled: each look visits a bounded number of tasks in turn, and asks the planner about two jobs of each.
//   - The grid's time is shared among its lent cores. Busy ones are counted at each look. Empty ones are put down to what keeps
//     the sampled jobs out of them, and those that no job wants to whatever the unfinished jobs are doing.
//   - Time counts as running until a pilot says that an attempt stalled, or the attempt ends with work unsaved. It is then moved.
//
// So nothing is made or dropped, only moved, and the causes add up to the time taken.
//
// Every figure is a sum. The Clerk hands over what it has added since the last time as an Entry, which the Machine adds to the log's state.
// An entry is in one of three states: open in the Clerk, sealed and on its way, or applied. Entries are numbered, the state has the
// number of the last, and only one is on its way at a time. So a repeat adds nothing, and a reader that takes the Clerk's entries first
// and a snapshot afterwards counts each exactly once. A leader that dies takes its open entry with it, and that time shows as unrecorded.
//
// The state is bounded: the oldest periods are folded into wider ones, and the oldest tasks are dropped.
package hours
