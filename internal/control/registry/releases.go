package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// maxReleases keeps the state small, since it is logged whole.
const maxReleases = 32

// releases implements api.ReleasesHandler.
type releases struct{ *Service }

func (r releases) GetRollout(ctx context.Context, _ *api.GetRolloutRequest) (*api.Rollout, error) {
	state, err := r.latest(ctx)
	return cmp.Or(state.GetRollout(), new(api.Rollout)), err
}

func (r releases) roll(ctx context.Context, act *api.Act, edit func(*api.Rollout, *api.Directory) error) (*api.Rollout, error) {
	state, err := r.change(ctx, func(s *State) error {
		s.Rollout, s.Act = cmp.Or(s.Rollout, new(api.Rollout)), act
		maps.DeleteFunc(s.Rollout.Sites, func(site, _ string) bool { return s.Directory.Site(site) == nil })
		return edit(s.Rollout, s.Directory)
	})
	return state.GetRollout(), err
}

func (r releases) access(ctx context.Context, stored *api.Stored, may *api.Claims) *api.BuildAccess {
	state := r.machine.State()
	may.Role, may.ExpiresMs = api.Role_ROLE_CAPABILITY, r.log.Now().Add(SessionLife).UnixMilli()
	return &api.BuildAccess{Stored: stored, Capability: state.Keyring().For(auth.Caller(ctx)).Sign(auth.Store, may), Stores: state.Directory.Servers(api.Role_ROLE_STORE, "")}
}

func (r releases) ReserveBuild(ctx context.Context, _ *api.ReserveBuildRequest) (*api.BuildAccess, error) {
	object := "build/" + rand.Text() + "/"
	return r.access(ctx, &api.Stored{Object: object}, &api.Claims{WriteObject: object}), nil
}

func (r releases) AddRelease(ctx context.Context, req *api.PilotRelease) (*api.Rollout, error) {
	var sums []string
	for _, b := range req.Builds {
		sums = append(sums, b.Sha256)
	}
	return r.roll(ctx, actOf(ctx, "release add %s, with SHA-256 %s", req.Name, strings.Join(sums, " and ")), func(all *api.Rollout, _ *api.Directory) error {
		release := all.Named(req.Name)
		if release == nil {
			release = &api.PilotRelease{Name: req.Name}
			all.Releases = append(all.Releases, release)
		}
		if len(all.Releases) > maxReleases {
			return fmt.Errorf("a grid keeps at most %d releases: remove one with `tess admin release remove`", maxReleases)
		} else if len(req.Builds) == 0 {
			return errors.New("a release needs a build")
		}
		for _, b := range req.Builds {
			if err := addBuild(release, b); err != nil {
				return err
			}
		}
		return checkName(req.Name)
	})
}

// addBuild takes a new copy of the same program, which is how a lost one is replaced.
func addBuild(release *api.PilotRelease, b *api.Build) error {
	if b.Uname() == "" || !api.IsSHA256(b.GetSha256()) || len(b.GetStored().GetManifestHash()) == 0 {
		return errors.New("a build needs the processor amd64 or arm64, a SHA-256, and its stored object")
	}
	b.Stored.Receipts = nil
	switch i := slices.IndexFunc(release.Builds, func(old *api.Build) bool { return old.Arch == b.Arch }); {
	case i < 0:
		release.Builds = append(release.Builds, b)
	case release.Builds[i].Sha256 == b.Sha256:
		release.Builds[i] = b
	default:
		return fmt.Errorf("release %s has another build for %s, and never changes: choose a new name", release.Name, b.Arch)
	}
	return nil
}

func (r releases) SetRelease(ctx context.Context, req *api.SetReleaseRequest) (*api.Rollout, error) {
	return r.roll(ctx, actOf(ctx, "release set %s at %s", req.Name, cmp.Or(strings.Join(req.Sites, ", "), "every site")), func(all *api.Rollout, d *api.Directory) error {
		if all.Named(req.Name) == nil {
			return fmt.Errorf("there is no release %q: see `tess admin release list`", req.Name)
		}
		sites := map[string]string{}
		if len(req.Sites) == 0 {
			all.Everywhere = req.Name
		} else {
			maps.Copy(sites, all.Sites)
		}
		for _, site := range req.Sites {
			if sites[site] = req.Name; d.Site(site) == nil {
				return fmt.Errorf("there is no site %q: see `tess grid`", site)
			}
		}
		all.Sites = sites
		return nil
	})
}

// RemoveRelease takes an unknown name for a repeat.
func (r releases) RemoveRelease(ctx context.Context, req *api.RemoveReleaseRequest) (*api.Rollout, error) {
	return r.roll(ctx, actOf(ctx, "release remove %s", req.Name), func(all *api.Rollout, _ *api.Directory) error {
		if all.Everywhere == req.Name || slices.Contains(slices.Collect(maps.Values(all.Sites)), req.Name) {
			return fmt.Errorf("release %s is in use: give its sites another with `tess admin release set`", req.Name)
		}
		all.Releases = slices.DeleteFunc(all.Releases, func(p *api.PilotRelease) bool { return p.Name == req.Name })
		return nil
	})
}

func (r releases) ForSite(ctx context.Context, _ *api.ForSiteRequest) (*api.SiteRelease, error) {
	state, err := r.latest(ctx)
	if err != nil {
		return nil, err
	}
	caller := auth.Caller(ctx)
	release, site := state.Rollout.Named(state.Rollout.Of(caller.Site)), state.Directory.Site(caller.Site)
	if release == nil || site == nil {
		return new(api.SiteRelease), nil
	}
	return &api.SiteRelease{
		Release: release, Relays: api.Addresses(state.Directory.Servers(api.Role_ROLE_RELAY, site.Region)),
		Ticket: state.Keyring().Sign(auth.Relay, caller),
	}, nil
}

func (r releases) FindBuild(ctx context.Context, req *api.FindBuildRequest) (*api.BuildAccess, error) {
	state, err := r.latest(ctx)
	if err != nil {
		return nil, err
	}
	for _, release := range slices.Backward(state.Rollout.GetReleases()) {
		for _, b := range release.Builds {
			if b.Sha256 == req.Sha256 {
				return r.access(ctx, b.Stored, &api.Claims{ReadPrefix: b.Stored.Object}), nil
			}
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, errors.New("no release has that build"))
}
