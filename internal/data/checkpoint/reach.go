package checkpoint

import (
	"errors"
	"slices"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/liveness"
)

// ErrOutOfReach says that a save or a part may lie with a server which the leader hears and this pilot does not. Another pilot is to try.
var ErrOutOfReach = errors.New("its pilot cannot reach servers that are up and may have the job's progress")

// cutOff reports whether a call failed on its way to one of the addresses that the leader hears.
func cutOff(heard []string, address string, err error) bool {
	return err != nil && liveness.Status(err) == 0 && !errors.Is(err, parcel.ErrCorrupt) && slices.Contains(heard, address)
}
