package api

import (
	"crypto/sha256"
	"encoding/binary"
)

// How seeds are shared out is told in internal/control/queue/seeds.go.
const (
	// MaxSeed is the largest that Pythia takes. The least is 1, since ROOT and Pythia take 0 for the time of day.
	MaxSeed = seedBase * seedBase
	// SharedSeeds are given once on a grid, and OwnSeeds once to each of its users.
	SharedSeeds = MaxSeed - OwnSeeds
	OwnSeeds    = ownBase * ownBase
	// DefaultSeedsPerFile is that of Program.SeedsPerFile.
	DefaultSeedsPerFile = 100

	seedBase, ownBase = 30_000, 24_000
)

// These are the names of placeholders, without their braces.
const (
	// SeedName is a step's seed.
	SeedName = "seed"
	// MetaPrefix and a key are that value of a dataset's metadata.
	MetaPrefix = "meta."
	// StepName is all that is known of a step, as JSON.
	StepName = "tess.step"
)

// Of returns one of a job's seeds, counted from 0. Neighbours are unrelated, since programs seed a second generator with the next number.
func (s *Seeds) Of(i int) uint64 {
	n := s.GetFirst() + uint64(i)
	if s.GetUserKey() != 0 {
		// To shuffle again what lands among those left out gives an order of the rest, which repeats nothing that earlier places gave with fewer left out.
		own := OwnSeeds - s.GetLeftOut()
		for n = shuffle(ownBase, s.GetUserKey(), n); n >= own && s.GetFirst()+uint64(i) < own; {
			n = shuffle(ownBase, s.GetUserKey(), n)
		}
		n += SharedSeeds
	}
	return shuffle(seedBase, s.GetKey(), n) + 1
}

// shuffle is a Feistel network, which puts each base² numbers in a row into another order of those from 0.
func shuffle(base, key, n uint64) uint64 {
	left, right := n/base%base, n%base
	for round := range uint64(4) {
		var text [32]byte
		for i, word := range [...]uint64{key, n / base / base, round, right} {
			binary.LittleEndian.PutUint64(text[8*i:], word)
		}
		sum := sha256.Sum256(text[:])
		left, right = right, (left+binary.LittleEndian.Uint64(sum[:])%base)%base
	}
	return left*base + right
}
