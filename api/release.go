package api

import (
	"slices"
	"strings"
)

const (
	// BuildPath, followed by a build's SHA-256, is where a relay serves it, gzipped.
	BuildPath = "/v1/builds/"
	// BuildMember is the gzipped program in a build's object.
	BuildMember = "tess.gz"
)

// Named returns nil if there is no such release.
func (r *Rollout) Named(name string) *PilotRelease {
	if i := slices.IndexFunc(r.GetReleases(), func(p *PilotRelease) bool { return p.GetName() == name }); i >= 0 {
		return r.Releases[i]
	}
	return nil
}

// Of names the release that a site's new pilots fetch, if there is one.
func (r *Rollout) Of(site string) string {
	if name, ok := r.GetSites()[site]; ok {
		return name
	}
	return r.GetEverywhere()
}

// Uname is what `uname -m` prints where the build runs, or nothing for a processor that pilots cannot use.
func (b *Build) Uname() string {
	return map[string]string{"amd64": "x86_64", "arm64": "aarch64"}[b.GetArch()]
}

// IsSHA256 reports whether text is such a sum as sha256sum prints it, and so is safe in a path or a script.
func IsSHA256(text string) bool {
	return len(text) == 64 && strings.Trim(text, "0123456789abcdef") == ""
}
