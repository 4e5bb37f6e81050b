package api

// LogCut stands between the start and the end of a log whose middle was not kept.
const LogCut = "\n[tess: output is left out here, because it passed the grid's limit]\n"

// MaxLogTail is the most that a pilot keeps of the end of a log that it cuts.
const MaxLogTail = 256 << 10
