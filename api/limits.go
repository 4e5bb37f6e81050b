package api

// MaxRequest is the size of the largest request that a matchmaker reads from a user.
const MaxRequest = 64 << 20

// CallHeader tells one call from another with the same key and content. A refusal is final for all the copies of a call.
const CallHeader = "Tess-Call"

// EpochHeader has an admin's change aborted unless the directory is at that epoch, so that a late copy of it undoes nothing.
const EpochHeader = "Tess-Epoch"

// RequestHeader is a random text that each copy of an admin's request has, so that a repeat makes no second key or token.
const RequestHeader = "Tess-Request"

// MaxPriority bounds a task's priority, above and below zero.
const MaxPriority = 100
