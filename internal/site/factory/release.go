package factory

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/site/fetch"
)

// autoProgram, as pilot.program, has each pilot fetch its site's release.
const autoProgram = "auto"

// A release is what the grid last said that the site's pilots are to fetch. It changes only between a cycle's starts.
type release struct {
	cfg     *Config
	grid    api.ReleasesClient
	current *api.SiteRelease
	lack    string // why no pilot could start
}

// lines is a backend.Job's Fetch.
func (r *release) lines(redacted bool) string {
	current := r.current
	if redacted && current != nil {
		current = proto.CloneOf(current)
		current.Ticket = "(a token for builds)"
	}
	return fetch.Lines(current, r.cfg.invitation.GetCa(), r.cfg.Pilot.Proxy)
}

// refresh keeps the last answer through an outage.
func (r *release) refresh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	switch answer, err := dial.Retry(ctx, time.Second, r.grid.ForSite, new(api.ForSiteRequest)); {
	case err != nil && r.current == nil:
		r.lack = fmt.Sprint("it cannot learn which release its pilots are to fetch: ", err)
	case err != nil:
	case answer.GetRelease() == nil:
		r.lack = "its pilots have no release to fetch: an operator must run `tess admin release add` and `tess admin release set`"
	case len(answer.GetRelays()) == 0:
		r.lack = "its region has no relay"
	default:
		r.current, r.lack = answer, ""
	}
}

// followRelease learns the site's release. When that changes, it withdraws the pilots that still wait with a script for the last.
func (f *Factory) followRelease(ctx context.Context) {
	if f.cfg.Pilot.Program != autoProgram {
		return
	}
	f.release.refresh(ctx)
	if name := f.release.current.GetRelease().GetName(); name != "" && name != f.Release {
		f.log.Info("new pilots fetch this release", "release", name)
		f.Release = name
		for _, e := range f.Pilots {
			e.Doomed = e.Doomed || !e.Joined && e.Running.IsZero()
		}
	}
}
