package api

// NearlyFull is the share of its room past which a store is reported, and leaves new objects to the others.
const NearlyFull = 0.9
