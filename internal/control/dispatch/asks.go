package dispatch

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// A call is a pilot's request, with what hearing it takes. That is gathered outside the loop, which would miss the CPU's caches for each part.
type call struct {
	request          *api.SyncRequest
	session          *api.Claims // less the pilot's name and the session's end, so that pilots can share it
	name             string
	incarnation, seq uint64
	cores            uint32
	urgency          urgency
}

// callsOf takes over a relay's requests. The leader keeps each pilot's newest, so those of one site's token share the parts in which they are equal.
func callsOf(asks []*api.Ask) []*call {
	calls, last := make([]*call, len(asks)), map[string]*call{}
	for i, ask := range asks {
		req, session, m := ask.GetRequest(), ask.GetPilot(), ask.GetRequest().GetMachine()
		calls[i] = &call{req, session, session.GetName(), req.GetIncarnation(), req.GetSeq(), m.GetTotal().GetCores(), urgencyOf(req)}
		if session.GetRole() != api.Role_ROLE_PILOT || m == nil {
			continue
		}
		session.Name, session.ExpiresMs = "", 0
		if like := last[session.GetId()]; like != nil && proto.Equal(like.session, session) {
			calls[i].session = like.session
			if other := like.request.GetMachine(); slices.Equal(m.GetTags(), other.GetTags()) && proto.Equal(m.GetTotal(), other.GetTotal()) {
				m.Tags, m.Total = other.GetTags(), other.GetTotal()
			}
		}
		last[session.GetId()] = calls[i]
	}
	return calls
}

func urgencyOf(req *api.SyncRequest) urgency {
	freed := func(h *api.Held) bool { return h.GetPhase() == api.Held_PHASE_UPLOADING }
	if len(req.GetReports())+len(req.GetPeeked()) > 0 || len(req.GetHeld()) == 0 || req.GetLeaving() || slices.ContainsFunc(req.GetHeld(), freed) {
		return urgent
	}
	return routine
}

// claims returns p's session, with its name.
func (p *pilot) claims() *api.Claims {
	claims := &api.Claims{Name: p.name}
	proto.Merge(claims, p.session)
	return claims
}
