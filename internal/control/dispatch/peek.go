package dispatch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

const (
	// maxPeeks bounds the questions put to a pilot at once, and so the size of its next request.
	maxPeeks = 4
	peekWait = 5 * time.Second
)

// A peek is a user's wait for a piece of a running job's logs.
type peek struct {
	question *api.Peek
	answer   chan *api.Peeked
}

// Peek implements api.LiveHandler.
func (s *Service) Peek(ctx context.Context, req *api.PeekRequest) (*api.Peeked, error) {
	id := req.GetPeek().GetId()
	claims, err := s.cfg.Node.Authorize(req.GetCapability(), auth.Store, api.Role_ROLE_CAPABILITY)
	if err != nil || claims.GetReadPrefix() == "" || !strings.HasPrefix(api.AttemptObject(id), claims.GetReadPrefix()) || id == nil {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("that capability does not read this task's logs"))
	}
	ctx, cancel := context.WithTimeout(ctx, peekWait)
	defer cancel()
	return s.peek(ctx, req.GetPeek())
}

// peek puts a question to the pilot of a running attempt.
func (s *Service) peek(ctx context.Context, question *api.Peek) (*api.Peeked, error) {
	r, err := s.leading()
	if err != nil {
		return nil, err
	}
	k := &peek{question: question, answer: make(chan *api.Peeked, 1)}
	k.question.Serial = rand.Uint64()
	var p *pilot
	r.post(func() {
		a := r.attempts[attemptID(question.GetId())]
		if a == nil || a.ending || !a.logged {
			k.answer <- nil
			return
		}
		p = a.pilot
		p.peeks = append(p.peeks, k)
		r.touch(p)
	})
	defer r.post(func() {
		if p != nil {
			p.peeks = slices.DeleteFunc(p.peeks, func(other *peek) bool { return other == k })
		}
	})
	answer, err := await(ctx, r, k.answer)
	if err == nil && answer == nil {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("that attempt is not running"))
	}
	return answer, err
}

// settlePeeks hands on what p's request answers, and returns what p has yet to answer.
func (p *pilot) settlePeeks() (questions []*api.Peek) {
	p.peeks = slices.DeleteFunc(p.peeks, func(k *peek) bool {
		for _, answer := range p.request.GetPeeked() {
			if answer.GetSerial() == k.question.GetSerial() {
				k.answer <- answer
				return true
			}
		}
		return false
	})
	for _, k := range p.peeks[:min(len(p.peeks), maxPeeks)] {
		questions = append(questions, k.question)
	}
	return questions
}
