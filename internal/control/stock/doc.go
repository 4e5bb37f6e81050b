// Package stock decides what a region does while no leader answers, with no clock, socket or disk.
//
// The leader logs a stock of waiting jobs for each region, and its relays fetch a ticket for each. A pilot that hears no leader
// through any relay gets handouts from those tickets, and entrusts its reports to every relay. When a leader answers again, each relay
// returns what it has seen before it passes on any request. The queue then adopts or refuses each handout, once.
//
// Nothing here is needed for a right answer. A relay that forgets, repeats or is out of date can only have a job run twice.
package stock
