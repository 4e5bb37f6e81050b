package api

// forkBit is above any step's number.
const forkBit = 1 << 31

// Forked returns the id under which a racer files its saves. To a cache they are those of another piece, so they displace none of the job's own.
func (id *AttemptID) Forked() *AttemptID {
	return &AttemptID{Task: id.GetTask(), Job: id.GetJob(), Piece: id.GetPiece() | forkBit, Attempt: id.GetAttempt()}
}

// MostSlower is how many times slower than another a job's machine is taken to be, at worst, when only their run times are known.
const MostSlower = 4
