package control

import (
	"crypto/sha256"

	"example.org/tess/api"
)

// A span is the steps that a pilot's attempt runs. It is always in the first of them, until it ends.
type span struct {
	first, end uint32
	cut        bool   // it leaves a part, and does not merge
	trimmed    bool   // it has given up steps
	trimmedTo  uint32 // the last that it was asked
	home       string
}

func spanOf(b *api.Binding, region string) span {
	if piece := b.Piece; piece != nil {
		return span{first: b.Id.Piece, end: piece.EndStep, cut: b.Id.Piece < piece.EndStep, home: piece.Home}
	}
	sizes := make([]int64, len(b.Inputs))
	for i, in := range b.Inputs {
		sizes[i] = in.File.GetSize()
	}
	return span{end: uint32(api.StepsOf(b.Program, b.Args, sizes).Count()), home: region}
}

// trim gives up the steps from end on, as far as it can.
func (s *span) trim(end uint32) {
	end = max(end, s.first+1)
	if end < s.end {
		s.end, s.cut, s.trimmed = end, true, true
	}
}

// tell adds the span to what a pilot says of its attempt.
func (s *span) tell(u *api.Usage) *api.Usage {
	u.NextStep = s.first
	if s.trimmed {
		u.EndStep = s.end
	}
	return u
}

// part makes up the outputs of the span's steps.
func (s *span) part(id *api.AttemptID, ranS float64) *api.Part {
	hash := sha256.Sum256([]byte(api.AttemptObject(id)))
	return &api.Part{Region: s.home, Serial: 1, Hash: hash[:], Size: 1 << 20, RanS: ranS}
}
