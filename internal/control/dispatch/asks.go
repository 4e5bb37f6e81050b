package dispatch

import (
	"bytes"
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
	var compare comparer
	for i, ask := range asks {
		req, session, m := ask.GetRequest(), ask.GetPilot(), ask.GetRequest().GetMachine()
		calls[i] = &call{req, session, session.GetName(), req.GetIncarnation(), req.GetSeq(), m.GetTotal().GetCores(), urgencyOf(req)}
		if session.GetRole() != api.Role_ROLE_PILOT || m == nil {
			continue
		}
		session.Name, session.ExpiresMs = "", 0
		if like := last[session.GetId()]; like != nil && compare.equal(like.session, session) {
			calls[i].session = like.session
			if other := like.request.GetMachine(); slices.Equal(m.GetTags(), other.GetTags()) && compare.equal(m.GetTotal(), other.GetTotal()) {
				m.Tags, m.Total = other.GetTags(), other.GetTotal()
			}
		}
		last[session.GetId()] = calls[i]
	}
	return calls
}

// A comparer goes by messages' encodings, which takes a fraction of the time of proto.Equal. It may miss that two are equal.
type comparer struct{ a, b []byte }

func (c *comparer) equal(a, b proto.Message) bool {
	var errA, errB error
	c.a, errA = proto.MarshalOptions{}.MarshalAppend(c.a[:0], a)
	c.b, errB = proto.MarshalOptions{}.MarshalAppend(c.b[:0], b)
	return errA == nil && errB == nil && bytes.Equal(c.a, c.b)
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
