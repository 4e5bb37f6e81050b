package api

import (
	"crypto/sha256"
	"encoding/binary"
)

// MaxSeed is the largest that Pythia takes. The least is 1, since ROOT and Pythia take 0 for the time of day.
const MaxSeed = seedBase * seedBase

const seedBase = 30_000

// These are the names of placeholders, without their braces.
const (
	// SeedName is a step's seed.
	SeedName = "seed"
	// MetaPrefix and a key are that value of a dataset's metadata.
	MetaPrefix = "meta."
	// StepName is all that is known of a step, as JSON.
	StepName = "tess.step"
)

// Of returns the seed of one of a job's steps. It shuffles each MaxSeed numbers in a row with a Feistel network,
// so that none of them share a seed, and neighbours' seeds are unrelated.
func (s *Seeds) Of(step int) uint64 {
	n := s.GetFirst() + uint64(step)
	left, right := n%MaxSeed/seedBase, n%seedBase
	for round := range uint64(4) {
		text, _ := binary.Append(nil, binary.LittleEndian, []uint64{s.GetKey(), n / MaxSeed, round, right})
		sum := sha256.Sum256(text)
		left, right = right, (left+binary.LittleEndian.Uint64(sum[:])%seedBase)%seedBase
	}
	return left*seedBase + right + 1
}
