package stock

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// Refusal says why nothing that a relay has seen of a user's attempt may count, if it may not. A relay that is cut off hears of no ban.
func Refusal(d *api.Directory, s *api.Sighting, user string) string {
	switch {
	case d.Refuses(s.GetPilot()):
		return "its pilot's token had been revoked when the leader heard of it"
	case s.GetReport().GetId().GetHandout() != 0 && slices.Contains(d.GetBanned(), user):
		return "its owner was banned when the leader heard of it"
	}
	return ""
}

// OnlyUser names the one user whose jobs a pilot runs, if its token or its want of isolation allows no others.
func OnlyUser(session *api.Claims, req *api.SyncRequest) string {
	if session.GetOnlyUser() == "" && req.GetMachine().GetOneUser() {
		return req.GetUser()
	}
	return session.GetOnlyUser()
}

// Adoption is what a leader logs for a handout that is not live in the log. Any receipts in its report must have been checked.
// The work of the distrusted tokens must not be reused.
func Adoption(d *api.Directory, distrusted []string, s *api.Sighting, j *queue.Job) *queue.Op {
	r, p := s.GetReport(), s.GetPilot()
	taken := j.Needs.Takes()
	adopt := &queue.Adopt{
		Run: &queue.Run{
			Attempt:     &api.Attempt{Id: r.GetId(), Region: p.GetRegion(), Site: p.GetSite(), Pilot: p.GetName(), Host: api.Clip(s.GetHost()), StartedMs: r.GetUsage().GetStartedMs()},
			Incarnation: s.GetIncarnation(), Resources: api.NewResources(taken.WithDisk(taken.Disk + j.Room)),
			Token: p.GetId(), Personal: p.GetOnlyUser() != "",
		},
		Report: r, Refusal: Refusal(d, s, j.Task.Info.GetUser()),
	}
	// Its ticket may be from before the revocation.
	if adopt.GetRefusal() == "" && !r.GetUsage().GetOfferedNothing() && j.WasOfferedRevoked(distrusted) && (!Reported(r) || len(r.GetUsage().GetReused()) > 0) {
		adopt.Refusal = "it was offered work to reuse from a site whose token has been revoked"
	}
	if r.GetParked() != nil {
		adopt.Report, adopt.Finished = &api.Report{Usage: r.GetUsage()}, true
	}
	return &queue.Op{Adopt: adopt}
}

// Ordered swaps a handout's random number with its ticket's, so that it sorts before an attempt that races it. A second call undoes the first.
func Ordered(attempt uint32, handout uint64) (uint32, uint64) {
	if handout == 0 {
		return attempt, 0
	}
	return uint32(handout), handout>>32<<32 | uint64(attempt)
}
