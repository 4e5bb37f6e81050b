//go:build !linux

package stripe

import (
	"time"

	"example.org/tess/internal/platform/dial"
)

// queueDelay finds no queue. Only users' own uploads come from other systems.
func queueDelay(*dial.Batched) gauge {
	return func() (roundTrip, queued time.Duration) { return 0, 0 }
}
