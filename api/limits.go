package api

import (
	"strconv"
	"strings"
)

// MaxRequest is the size of the largest request that a matchmaker reads from a user.
const MaxRequest = 64 << 20

// CallHeader tells one call from another with the same key and content. A refusal is final for all the copies of a call.
const CallHeader = "Tess-Call"

// EpochHeader has an admin's change aborted unless the directory is at that epoch, so that a late copy of it undoes nothing.
const EpochHeader = "Tess-Epoch"

// TurnHeader has a request that [Subject] names aborted unless it says what the leader's last such refusal said in this header.
// That changes with each such request that succeeds, so a late copy of one undoes nothing.
const TurnHeader = "Tess-Turn"

// Subject names what a request changes, if it has no key and a late copy of it could undo the next.
func Subject(request any) (subject string, is bool) {
	switch r := request.(type) {
	case *ExportRequest:
		return strconv.FormatUint(r.GetTask(), 10), true
	case *ShareDatasetRequest:
		name, _, _ := strings.Cut(r.GetName(), "@")
		return name, true
	case *ForgetFilesRequest:
		return r.GetOrigin(), true
	}
	return "", false
}

// RequestHeader is a random text that each copy of an admin's request has, so that a repeat makes no second key or token.
const RequestHeader = "Tess-Request"

// MaxPriority bounds a task's priority, above and below zero.
const MaxPriority = 100
