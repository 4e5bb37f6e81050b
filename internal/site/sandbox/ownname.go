package sandbox

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// Programs such as git look up their own machine's name, and do well without an answer. Where a site bars its name servers,
// that question would end their runs, so the sandbox answers it.

// showOwnName gives programs an /etc/hosts that has the machine's name.
func (h *Host) showOwnName() error {
	name, err := os.Hostname()
	if err != nil {
		return err
	}
	path, _ := resolve("/etc/hosts")
	if !shown(h.system, path) { // so there is no file to cover
		return nil
	}
	hosts, err := os.ReadFile(path)
	if err != nil || listsHost(string(hosts), name) {
		return err
	}
	own := h.dir + "/hosts"
	h.system = append(h.system, mount{Source: own, Target: path})
	if err := os.WriteFile(own, fmt.Appendf(hosts, "\n127.0.1.1 %s\n", name), 0o600); err != nil {
		return err
	}
	return os.Chmod(own, 0o644) //nolint:gosec // programs read it, whatever the pilot's umask
}

func listsHost(hosts, name string) bool {
	for line := range strings.Lines(strings.ToLower(hosts)) {
		if names, _, _ := strings.Cut(line, "#"); slices.Contains(strings.Fields(names), strings.ToLower(name)) {
			return true
		}
	}
	return false
}
