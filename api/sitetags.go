package api

import (
	"slices"
	"strings"
)

// HasTag reports whether a machine's tags meet one that a job asks for. The SitesTag of the machine's own site meets any that names that site.
func HasTag(has []string, wanted string) bool {
	if slices.Contains(has, wanted) {
		return true
	}
	list, limited := strings.CutPrefix(wanted, sitesTag)
	if !limited {
		return false
	}
	own := slices.IndexFunc(has, IsSitesTag)
	for site := range strings.SplitSeq(list, ",") {
		if own >= 0 && site == has[own][len(sitesTag):] {
			return true
		}
	}
	return false
}

// IsSitesTag reports whether SitesTag has made a tag.
func IsSitesTag(tag string) bool { return strings.HasPrefix(tag, sitesTag) }
