package registry

import (
	"fmt"
	"slices"
	"time"

	"example.org/tess/api"
)

// Troubles says what only the registry knows to be wrong with the grid.
func (s *Service) Troubles() (troubles []string) {
	d := s.machine.State().Directory
	for _, name := range s.strays() {
		troubles = append(troubles, fmt.Sprintf("matchmaker %s has been removed, and the others have yet to drop it from their group", name))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Pilots that have no relay are in no other list, and ask for a session every few seconds.
	for _, site := range d.GetLayout().GetSites() {
		if time.Since(s.entered[site.Name]) < Silence(d) && len(d.Servers(api.Role_ROLE_RELAY, site.Region)) == 0 && !slices.Contains(d.DrainingSites, site.Name) {
			troubles = append(troubles, fmt.Sprintf("site %s has pilots, and region %s has no relay: add one, or drain the site", site.Name, site.Region))
		}
	}
	return troubles
}
