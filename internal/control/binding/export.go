package binding

// These are exported for the comparison with package retry.
var YieldAfterS = yieldAfterS
