package registry

import (
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
)

// Tasks and datasets belong to a name, and the login provider hands out names without knowing ours.
// So a name that an admin has given to a robot is closed to people for good: its tasks outlive its tokens.

// FirstAdmin is the name in the credential that a new grid comes with. It is no person's, so no login may have it.
const FirstAdmin = "admin"

func (s *State) isRobot(name string) bool { return slices.Contains(s.Directory.Robots, name) }

func errRobot(name string) error {
	return fmt.Errorf("%s is a robot's name on this grid, and a person may not have it", name)
}

// assignName records an admin's word that a name is a robot's, or a person's.
func (s *State) assignName(name string, robot bool) error {
	d, guessed := s.Directory, s.Guesses[name]
	switch {
	case robot:
		d.Robots = with(d.Robots, name)
	case guessed:
		d.Robots = slices.DeleteFunc(d.Robots, func(other string) bool { return other == name })
	case s.isRobot(name):
		return errRobot(name)
	}
	if guessed {
		s.Guesses[name] = false
	}
	return nil
}

// unlistedRobot reports whether a caller seems to be a robot of the first release, which kept no list of them.
// Its tokens differ from a person's only in that they do not expire.
func (s *State) unlistedRobot(c *api.Claims) bool {
	if c.GetRole() != api.Role_ROLE_USER || c.GetHolder() != api.Claims_HOLDER_UNSPECIFIED || c.GetExpiresMs() != 0 {
		return false
	}
	_, guessed := s.Guesses[c.GetName()]
	return !guessed && !s.isRobot(c.GetName())
}

// ListRobots wraps a guarded handler, and lists each robot of the first release before its first request is served.
func (s *Service) ListRobots(h http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller := auth.Caller(r.Context()); s.machine.State().unlistedRobot(caller) {
			_, err := s.change(r.Context(), func(next *State) error {
				if next.unlistedRobot(caller) {
					next.Directory.Robots = with(next.Directory.Robots, caller.Name)
					proto.Merge(next, &State{Guesses: map[string]bool{caller.Name: true}})
				}
				return nil
			})
			if err != nil {
				_ = refusals.Write(w, r, err) // fails only if the caller has gone
				return
			}
		}
		h.ServeHTTP(w, r)
	})
}
