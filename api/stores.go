package api

// NearlyFull is the share of its room past which a store is reported, and leaves new objects to the others.
const NearlyFull = 0.9

// RoomMultiple is how many times the stores' free room one user may store.
const RoomMultiple = 19
