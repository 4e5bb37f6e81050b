// Package softwarepath says where software may be shown to jobs. It is apart from api, which a sandbox's supervisor must not wait for as it starts.
package softwarepath

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// Check refuses a path at which no job could be shown software.
func Check(at string) error {
	if !path.IsAbs(at) || path.Clean(at) != at || len(at) > 1024 || strings.ContainsAny(at, ":,\x00\n") {
		return fmt.Errorf("software cannot be shown at %.200q: that must be a clean absolute path, without colons or commas", at)
	}
	top, _, _ := strings.Cut(at[1:], "/")
	if slices.Contains([]string{"proc", "sys", "dev", "etc", "job", "job-image", "job-gpu"}, top) ||
		slices.Contains([]string{"/", "/usr", "/bin", "/sbin", "/lib", "/lib64", "/tmp", "/var", "/var/tmp"}, at) {
		return fmt.Errorf("software cannot be shown at %s, which jobs need for themselves", at)
	}
	return nil
}
