package spec

import "math"

// Binding proposes that a pilot run an attempt.
type Binding struct {
	ID    AttemptID
	End   uint32 // it runs steps ID.Piece to End-1 of a unit that waited. The rest of that unit goes on waiting.
	Steps uint32 // of the whole job
	Pilot uint64
	Resources
	// Returns says that the job has failed there, and goes back only because a better machine is busy.
	Returns bool
	// Preempts are attempts on the pilot that must be asked to save and leave. Their slots count as free already.
	Preempts []AttemptID
}

// A Trim asks a running attempt to give up its steps from End on.
type Trim struct {
	ID  AttemptID
	End uint32
}

// Whole is the mask of a file whose 64ths are all held.
const Whole = math.MaxUint64

// Orders are changes to what one region's caches should fetch and keep.
type Orders struct {
	Region  string
	Stage   []Stage  // to fetch, in this order, after what was ordered before
	Unstage []uint64 // no longer wanted
	Ranks   []Ranked
}

// Columns names the columns that a task reads.
type Columns struct {
	ID    uint64 // of the selection
	Tree  string
	Names []string
}

// MaxSelections is how many selections a cache remembers of one file.
const MaxSelections = 64

// Held is what a cache has of a file.
type Held struct {
	Parts      uint64   // whole 64ths
	Selections []uint64 // that it has in full
	Bytes      int64    // in all, if it has more than Parts
	Snapshot   bool     // the cache is telling all that it has, so this did not just come
}

// Stage orders some 64ths of a file, or only the blocks of some selections.
type Stage struct {
	File       uint64
	Parts      uint64
	Selections []Columns
	From       string // the region whose caches should send them; empty is the origin
}

// Rank orders eviction, lowest first.
type Rank uint8

// The ranks. A file that was never ranked is Ordinary.
const (
	ScannedOnce Rank = iota + 1
	HeldElsewhere
	Ordinary
	Wanted
	NeededSoon
	Pinned
)

// Ranked gives a file a new rank.
type Ranked struct {
	Cache string // one that holds the file
	File  uint64
	Rank  Rank
}

// Traffic is a cache's account of itself.
type Traffic struct {
	Capacity  int64   // bytes of files that it can hold
	Pinnable  int64   // of those, how many checkpoints cannot take
	Fetched   int64   // bytes that came over the link since the last account
	RoundTrip float64 // to its sources, in seconds
	Backlog   int64   // bytes that readers wait for now
}

// A Dismissal is a pilot that should take no more work, have its attempts save and leave, and then leave itself.
type Dismissal struct {
	Pilot uint64
	Moves []AttemptID
}
