// Package staging decides which bytes cross each link, where they come from, and what the caches keep.
//
// A job is ready in a region that holds all that it reads, and placed there once the rest are on order (locate.go). The plan of
// package balance says what it is worth to make a job ready elsewhere. That gives each missing file a value per byte (value.go),
// whole or for some columns (tally.go). Each link takes the most valuable next (next.go), in turn with the jobs that are due (due.go),
// from the source that should be fastest (source.go). Some jobs fetch what they read as they run instead (stream.go).
// Caches are told what to keep (keep.go, pins.go), nothing is ordered that they have no room for (room.go, evict.go), jobs that can start soon get that room first (claims.go), and fetching a file
// again is rationed (refetch.go, frugal.go).
package staging
