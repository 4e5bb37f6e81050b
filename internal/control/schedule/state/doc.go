// Package state is the scheduler's picture of the grid: jobs, pilots, users, files and links, with the indexes
// that make them quick to search. It decides nothing.
package state
