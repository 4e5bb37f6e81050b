package api

// MaxRequest is the size of the largest request that a matchmaker reads from a user.
const MaxRequest = 64 << 20
