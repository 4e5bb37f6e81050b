package api

import (
	"slices"
	"strings"
)

// A job runs only on a machine that has all its tags. Sites may make up their own; these mean something to tess.
const (
	ArchTag      = "arch="     // followed by a CPU architecture as Go names it
	CVMFSTag     = "cvmfs="    // followed by the name of a repository that the machine has
	ApptainerTag = "apptainer" // it can run a job in an image
	// EntriesTag is on the machines whose pilots know Program.entries and Program.stay_up.
	EntriesTag = ownTag + "entries"
	// PacksTag is on those that can unpack a tree that is stored by content.
	PacksTag = ownTag + "packs"
	// SafeguardsTag is on those of release 0.6 and later. A task that an older pilot would run differently asks for it.
	SafeguardsTag = ownTag + "safeguards"
	// NightsTag is likewise on those of release 0.7 and later.
	NightsTag = ownTag + "nights"
	// MendedTag is likewise on those of the releases after 0.7.
	MendedTag = ownTag + "mended"
	// SoftwareTag is on those that can show a stored tree at any path, which takes isolation.
	SoftwareTag = ownTag + "software"
	// FuseTag is on those whose files can fetch what is read. The others copy the inputs of STREAM_AS_FILE whole.
	FuseTag = ownTag + "fuse"

	ownTag = "tess="
	// The matchmaker gives a sitesTag to the pilots that have one of its sites' tokens, and takes no pilot's word for it.
	sitesTag = ownTag + "site:"
)

// BuildTags are on every pilot of this build, whatever its machine.
func BuildTags() []string { return []string{EntriesTag, PacksTag, SafeguardsTag, NightsTag, MendedTag} }

// IsBuildTag reports whether a tag is one of those.
func IsBuildTag(tag string) bool { return slices.Contains(BuildTags(), tag) }

// SitesTag limits a task to any of the named sites.
func SitesTag(sites []string) string {
	return sitesTag + strings.Join(slices.Compact(slices.Sorted(slices.Values(sites))), ",")
}

// TagSites undoes SitesTag. It returns nil for any other tag.
func TagSites(tag string) []string {
	if list, ok := strings.CutPrefix(tag, sitesTag); ok {
		return strings.Split(list, ",")
	}
	return nil
}

// IsPlainTag reports whether a tag is one that a site made up, and that users ask for with --require.
func IsPlainTag(tag string) bool { return !TagOutlasts(tag, nil) }

// TagOutlasts reports whether a task's tag stays when others replace its tags, as do those that its software or its sites need.
func TagOutlasts(tag string, others []string) bool {
	for _, oneOf := range []string{ArchTag, sitesTag} {
		if strings.HasPrefix(tag, oneOf) {
			return !slices.ContainsFunc(others, func(other string) bool { return strings.HasPrefix(other, oneOf) })
		}
	}
	return !slices.Contains(others, tag) && (slices.Contains([]string{ApptainerTag, EntriesTag, PacksTag, SafeguardsTag, NightsTag, MendedTag, SoftwareTag}, tag) || strings.HasPrefix(tag, CVMFSTag))
}
