package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// These keep the directory small, since every server has it.
const (
	mostDowntimes = 64 // that a site has announced, and again that admins have for it
	longestReason = 200
	longestHost   = 253
)

// DrainSite implements api.AdminHandler.
func (s *Service) DrainSite(ctx context.Context, req *api.DrainSiteRequest) (*api.DrainSiteResponse, error) {
	return s.changeSite(ctx, req.Name, func(next *State) error {
		d := next.Directory
		next.Act = actOf(ctx, "site %s %s", map[bool]string{false: "drain", true: "resume"}[req.Resume], req.Name)
		switch {
		case d.Site(req.Name) == nil && (!req.Resume || !slices.Contains(d.DrainingSites, req.Name)):
			return noSite(req.Name)
		case req.Resume:
			d.DrainingSites = without(d.DrainingSites, []string{req.Name})
			d.Downtimes = slices.DeleteFunc(d.Downtimes, func(old *api.Downtime) bool { return old.Site == req.Name && old.Host == "" })
		default:
			d.DrainingSites = with(d.DrainingSites, req.Name)
		}
		return nil
	})
}

func noSite(name string) error { return fmt.Errorf("there is no site %q: see `tess grid`", name) }

// changeSite returns only when the change holds for every job that has yet to be given out.
func (s *Service) changeSite(ctx context.Context, site string, edit func(*State) error) (*api.DrainSiteResponse, error) {
	_, err := s.change(ctx, func(next *State) error {
		d := next.Directory
		d.Downtimes = slices.DeleteFunc(d.Downtimes, func(old *api.Downtime) bool { return old.Over(s.log.Now()) || d.Site(old.Site) == nil })
		return edit(next)
	})
	if err == nil && s.Drained != nil {
		err = s.Drained(ctx, site)
	}
	return new(api.DrainSiteResponse), err
}

// checkSpeaker refuses a caller who may not speak for the site, and notes whether it is the site itself.
func checkSpeaker(ctx context.Context, req *api.Downtime) error {
	caller := auth.Caller(ctx)
	if req.BySite = caller.GetRole() == api.Role_ROLE_SITE; req.BySite && (caller.GetSite() != req.Site || caller.GetOnlyUser() != "") {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("that takes an admin's token, or one of site %q for all users", req.Site))
	}
	return nil
}

// GetDowntimes implements api.UpkeepHandler.
func (s *Service) GetDowntimes(ctx context.Context, req *api.Downtime) (*api.Directory, error) {
	state, err := s.latest(ctx)
	if err = cmp.Or(checkSpeaker(ctx, req), err); err != nil {
		return nil, err
	}
	d := state.Directory
	if d.Site(req.Site) == nil {
		return nil, connect.NewError(connect.CodeNotFound, noSite(req.Site))
	}
	return &api.Directory{
		Epoch: d.Epoch, DrainingSites: slices.DeleteFunc(slices.Clone(d.DrainingSites), func(name string) bool { return name != req.Site }),
		Downtimes: slices.DeleteFunc(slices.Clone(d.Downtimes), func(down *api.Downtime) bool { return down.Site != req.Site || down.Over(s.log.Now()) }),
	}, nil
}

func (s *Service) changeDowntimes(ctx context.Context, req *api.Downtime, edit func(*State) error) (*api.DrainSiteResponse, error) {
	if err := checkSpeaker(ctx, req); err != nil {
		return nil, err
	}
	return s.changeSite(ctx, req.Site, func(next *State) error {
		if next.Directory.Site(req.Site) == nil {
			return noSite(req.Site)
		}
		return edit(next)
	})
}

// SetDowntime implements api.UpkeepHandler.
func (s *Service) SetDowntime(ctx context.Context, req *api.Downtime) (*api.DrainSiteResponse, error) {
	return s.changeDowntimes(ctx, req, func(next *State) error {
		d := next.Directory
		d.Downtimes = slices.DeleteFunc(d.Downtimes, func(old *api.Downtime) bool {
			return old.Site == req.Site && old.Host == req.Host && old.BySite == req.BySite && old.FromMs == req.FromMs
		})
		others := slices.DeleteFunc(slices.Clone(d.Downtimes), func(old *api.Downtime) bool { return old.Site != req.Site || old.BySite != req.BySite })
		switch {
		case len(req.Reason) > longestReason || len(req.Host) > longestHost:
			return fmt.Errorf("a reason may have %d bytes, and a host's name %d", longestReason, longestHost)
		case req.FromMs < 0 || req.UntilMs != 0 && req.UntilMs <= max(req.FromMs, s.log.Now().UnixMilli()):
			return errors.New("a downtime must end after it begins, and in the future")
		case len(others) >= mostDowntimes:
			return fmt.Errorf("a site may have %d downtimes: end some, or stop those hosts' pilots", mostDowntimes)
		}
		d.Downtimes = append(d.Downtimes, req)
		slices.SortStableFunc(d.Downtimes, func(a, b *api.Downtime) int {
			return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.FromMs, b.FromMs), cmp.Compare(a.Host, b.Host))
		})
		next.Act = actOf(ctx, "site drain %s: %s", req.Site, req.Words())
		return nil
	})
}

// EndDowntimes implements api.UpkeepHandler.
func (s *Service) EndDowntimes(ctx context.Context, req *api.Downtime) (*api.DrainSiteResponse, error) {
	return s.changeDowntimes(ctx, req, func(next *State) error {
		d := next.Directory
		named := func(old *api.Downtime) bool {
			return old.Site == req.Site && (old.Host == "") == (req.Host == "") && req.Covers(old.Host)
		}
		byAdmin := func(old *api.Downtime) bool { return named(old) && !old.BySite }
		if req.BySite && !slices.ContainsFunc(d.Downtimes, func(old *api.Downtime) bool { return named(old) && old.BySite }) &&
			(slices.ContainsFunc(d.Downtimes, byAdmin) || req.Host == "" && slices.Contains(d.DrainingSites, req.Site)) {
			return errors.New("an admin has drained that, so only an admin can resume it")
		}
		d.Downtimes = slices.DeleteFunc(d.Downtimes, func(old *api.Downtime) bool { return named(old) && (old.BySite || !req.BySite) })
		next.Act = actOf(ctx, "site resume %s: %s", req.Site, cmp.Or(req.Host, "every host"))
		return nil
	})
}
