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
	// Every pilot of release 0.9 or later has these six. Stored tasks ask for them.
	EntriesTag    = ownTag + "entries"
	PacksTag      = ownTag + "packs"
	SafeguardsTag = ownTag + "safeguards"
	NightsTag     = ownTag + "nights"
	MendedTag     = ownTag + "mended"
	RuledTag      = ownTag + "ruled"
	// ComparedTag is on those of later releases than 0.9. A task that a pilot of 0.9 would run differently asks for it.
	ComparedTag = ownTag + "compared"
	// SoftwareTag is on those that can show a stored tree at any path, which takes isolation.
	SoftwareTag = ownTag + "software"
	// TraceTag is on those that trace their jobs. Python asks for it, since only a tracer sees which files a job misses or leaves.
	TraceTag = ownTag + "trace"
	// FuseTag is on those whose files can fetch what is read. The others copy the inputs of STREAM_AS_FILE whole.
	FuseTag = ownTag + "fuse"

	// ClassTag is followed by a digest of what an image of a process needs of its processor and kernel. Only pilots that can resume one have it.
	ClassTag = ownTag + "class:"

	ownTag = "tess="
	// The matchmaker gives a sitesTag to the pilots that have one of its sites' tokens, and takes no pilot's word for it.
	sitesTag = ownTag + "site:"
)

// BuildTags are on every pilot of this build, whatever its machine.
func BuildTags() []string {
	return []string{EntriesTag, PacksTag, SafeguardsTag, NightsTag, MendedTag, RuledTag, ComparedTag}
}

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
	return !slices.Contains(others, tag) && (IsBuildTag(tag) || tag == ApptainerTag || tag == SoftwareTag || tag == TraceTag || strings.HasPrefix(tag, CVMFSTag))
}
