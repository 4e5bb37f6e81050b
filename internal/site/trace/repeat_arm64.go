package trace

import "time"

// repeatCall cannot: the result has taken the place of the call's first argument.
func repeatCall(*thread) {}

func setArgument(*thread, int, uint64)       {}
func pushTime(*thread, time.Duration) uint64 { return 0 }

// registers are not saved, so no call is finished: that has been tried only on amd64.
type registers struct{}

func (*registers) save(*thread) bool                      { return false }
func (*registers) callAgain(*thread, int, uint64, uint64) {}
func (*registers) giveResult(*thread, uint64)             {}
