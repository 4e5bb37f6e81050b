package api

import (
	"fmt"
	"strings"
	"time"
)

// MostImageLeases is the longest interval between a program's images, unless its user sets one: 30 minutes by default.
const MostImageLeases = 30

// Saving is what became of a job's saves, over its attempts.
type Saving struct {
	Saves    uint32   `json:"saves"`
	Resumes  int      `json:"resumes"`
	Refusals []string `json:"refusals,omitempty"` // why an attempt did not go on from the image that it loaded
	Declined string   `json:"declined,omitempty"` // why the last attempt's program could not be saved
	// Images is set if a pilot has saved the program's processes, or tried to.
	Images bool `json:"-"`
}

// SavingOf takes attempts in their order.
func SavingOf(attempts []*Attempt) (s Saving) {
	for _, a := range attempts {
		u := a.GetUsage()
		if u == nil {
			continue
		}
		s.Saves, s.Declined = s.Saves+u.OwnSaves(), u.GetDeclined()
		s.Images = s.Images || strings.HasPrefix(u.GetSaveNeeds(), ClassTag) || u.GetRefused()+u.GetDeclined() != ""
		if u.GetRefused() != "" {
			s.Refusals = append(s.Refusals, fmt.Sprintf("attempt %d: %s", a.GetId().GetAttempt(), u.GetRefused()))
		} else if u.GetResumedS() > 0 {
			s.Resumes++
		}
	}
	return s
}

// OwnSaves leaves out the save that an attempt loaded, and stored again.
func (u *Usage) OwnSaves() uint32 {
	if u.GetResumedS() > 0 || u.GetRefused() != "" {
		return max(u.GetSaves(), 1) - 1
	}
	return u.GetSaves()
}

// DefaultSaveEvery is what a save_every_s of 0 stands for, in a program that saves its own state.
const DefaultSaveEvery = 5 * time.Minute
