package registry

import (
	"fmt"
	"slices"
)

// Tasks and datasets belong to a name, and the login provider hands out names without knowing ours.
// So a name that an admin has given to a robot is closed to people for good: its tasks outlive its tokens.

func (s *State) isRobot(name string) bool { return slices.Contains(s.Directory.Robots, name) }

func errRobot(name string) error {
	return fmt.Errorf("%s is a robot's name on this grid, and a person may not have it", name)
}

// assignName records an admin's word that a name is a robot's, or refuses their word that it is a person's.
func (s *State) assignName(name string, robot bool) error {
	if !robot && s.isRobot(name) {
		return errRobot(name)
	}
	if robot {
		s.Directory.Robots = with(s.Directory.Robots, name)
	}
	return nil
}
