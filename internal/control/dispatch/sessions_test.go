package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// pilotOf is a pilot that entered with the site's token of that id, which may be for one user's jobs.
func (g *grid) pilotOf(name, token, onlyUser string) *pilot {
	p := g.pilot(name)
	p.client.session = g.Keyring().Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_PILOT, Name: name, Site: "s0", Region: "r0", Id: token, OnlyUser: onlyUser})
	return p
}

func TestAnAttemptsCapabilitiesAreItsSites(t *testing.T) {
	g := start(t, nil)
	for _, token := range []string{"first", "second"} {
		g.submit(1)
		b := g.pilotOf(token, token, "").take()
		for _, capability := range []string{b.GetOutputCapability(), b.GetCheckpointCapability()} {
			if id := must(auth.Peek(capability)).GetId(); id != token {
				t.Errorf("a capability of the token %s ends with %q", token, id)
			}
		}
	}
}

func TestOneUsersPilotDoesNotReplaceASharedOneOfItsName(t *testing.T) {
	g := start(t, nil)
	g.submitAs("bob", 1)
	g.pilotOf("shared", "all", "").take()
	g.submitAs("ada", 1)
	g.pilotOf("shared", "adas", "ada").take()
	next := g.submitAs("bob", 1)
	if id := g.pilotOf("third", "all", "").take().GetId(); id.GetTask() != next {
		t.Errorf("bob's running job has begun again as %v", id)
	}
}
