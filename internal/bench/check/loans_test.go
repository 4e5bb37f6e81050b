package check

import "testing"

func TestOverlappingBindingsDoNotHideIdleSlots(t *testing.T) {
	// Two slots: three jobs are bound from 1 to 2, one until 4, none until 6, and one until 7.
	bound, inUse := occupancy(2, []loadChange{{6, 1}, {1, 1}, {1, 2}, {2, -2}, {4, -1}, {7, -1}})
	if bound != 5 || inUse != 8 {
		t.Errorf("%v slot-seconds were bound, and %v were of a machine in use", bound, inUse)
	}
}
