package pilot

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

type refusingGrid struct {
	api.GridClient
	code connect.Code
}

func (g refusingGrid) Enter(context.Context, *api.EnterRequest) (*api.EnterResponse, error) {
	return nil, connect.NewWireError(g.code, errors.New("refused"))
}

func TestABusyPilotKeepsItsSessionWhenItsSitesKeyIsRetired(t *testing.T) {
	const retired, revoked = connect.CodeUnauthenticated, connect.CodePermissionDenied
	down, refused := errors.New("no relay answers"), connect.NewWireError(retired, errors.New("the session is no good"))
	for _, c := range []struct {
		token       connect.Code
		relay       error
		busy, stays bool
	}{{retired, down, true, true}, {retired, down, false, false}, {retired, refused, true, false}, {revoked, down, true, false}} {
		u := &uplink{grid: refusingGrid{code: c.token}, toGrid: new(http.Client)}
		if err := u.renewAfter(t.Context(), c.relay, c.busy); errors.Is(err, errRefused) == c.stays {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

type movedGrid struct{ api.GridClient }

func (movedGrid) Enter(context.Context, *api.EnterRequest) (*api.EnterResponse, error) {
	return &api.EnterResponse{Region: "new", Session: "new"}, nil
}

func TestABusyPilotKeepsItsSessionWhenItsSiteIsMovedOrRemoved(t *testing.T) {
	down := errors.New("no relay answers")
	for end, grid := range map[error]api.GridClient{errMoved: movedGrid{}, errRefused: refusingGrid{code: connect.CodeNotFound}} {
		for busy, want := range map[bool]error{true: down, false: end} {
			u := &uplink{grid: grid, toGrid: new(http.Client), region: "old", session: "old", entered: time.Now()}
			if err := u.renewAfter(t.Context(), down, busy); !errors.Is(err, want) || u.token() != "old" {
				t.Errorf("%T, busy %v: got %v and the %s session", grid, busy, err, u.token())
			}
		}
	}
}
