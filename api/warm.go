package api

import "time"

const (
	// MostHeldSlots is how many slots a user may hold between tasks.
	MostHeldSlots = 1000
	// LongestHold is how long a slot may be held, idle or not, before its user must win it again.
	LongestHold = time.Hour
)
