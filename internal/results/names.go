package results

import (
	"fmt"
	"regexp"
)

// NumberedManifest names a delivered manifest that may not take ManifestName. The one with the most committed jobs is the newest.
func NumberedManifest(committed int) string { return fmt.Sprintf("manifest-%d.json", committed) }

// IsManifestName is true of ManifestName and of every NumberedManifest.
func IsManifestName(name string) bool { return manifestName.MatchString(name) }

var manifestName = regexp.MustCompile(`^manifest(-\d+)?\.json$`)
