package trace

// repeatCall cannot: the result has taken the place of the call's first argument.
func repeatCall(*thread) {}
