package userapi

import (
	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// checkSites refuses a task that is limited to a site which does not exist, or while a matchmaker that would not keep to the limit may lead.
func (svc *Service) checkSites(needs *api.Needs) error {
	for _, tag := range needs.GetTags() {
		for _, site := range api.TagSites(tag) {
			if svc.Directory().Site(site) == nil {
				return invalid("there is no site %.100q: see `tess grid`", site)
			}
			if !svc.Known(queue.Pieces) {
				return record.Refuse(record.ErrTooEarly, "--site: %v", frontend.ErrUpgrading)
			}
		}
	}
	return nil
}
