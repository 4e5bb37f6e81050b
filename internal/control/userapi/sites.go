package userapi

import (
	"example.org/tess/api"
)

// checkSites refuses a task that is limited to a site which does not exist.
func (svc *Service) checkSites(needs *api.Needs) error {
	for _, tag := range needs.GetTags() {
		for _, site := range api.TagSites(tag) {
			if svc.Directory().Site(site) == nil {
				return invalid("there is no site %.100q: see `tess grid`", site)
			}
		}
	}
	return nil
}
