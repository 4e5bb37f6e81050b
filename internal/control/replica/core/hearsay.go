package core

import "slices"

// hearsay tells a leader of the voters that talk with another member, though not with it. They must not be demoted:
// with that member they are a quorum, which may be the only one left if the leader's site goes on to fail.
type hearsay struct{ *Core }

func (h hearsay) note(from *peer, env *Envelope) {
	if !env.Behind && slices.Contains(env.GetProbe().GetHears(), h.id()) {
		from.inTouch = h.ticks + ElectionTicks
	}
	for _, id := range env.InTouch {
		if h.leader != nil && h.known.isVoter(id) && h.active(env.From) {
			h.leader.heardOf[id] = h.ticks
		}
	}
}

// within reports whether the leader has been told of id in so many ticks.
func (h hearsay) within(ticks, id uint64) bool {
	at, ok := h.leader.heardOf[id]
	return ok && h.ticks < at+ticks
}

func (h hearsay) hears() []uint64 {
	return h.voters(func(p *peer) bool { return h.ticks < p.contacted+ElectionTicks })
}

func (h hearsay) inTouch() []uint64 {
	return h.voters(func(p *peer) bool { return h.ticks < p.inTouch })
}

func (h hearsay) voters(pick func(*peer) bool) (ids []uint64) {
	for _, m := range h.known.GetMembers() {
		if p := h.peers[m.Id]; m.Voter && p != nil && pick(p) {
			ids = append(ids, m.Id)
		}
	}
	return ids
}
