package pilot

import (
	"cmp"
	"fmt"

	"golang.org/x/sys/unix"
)

// coreClaims are sockets, each named after a processor. They tell the machine's other pilots to prefer others, and end with this one.
type coreClaims []int

func (c *coreClaims) claim(core int) bool {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	if unix.Bind(socket, &unix.SockaddrUnix{Name: fmt.Sprint("@tess-core-", core)}) != nil {
		_ = unix.Close(socket)
		return false
	}
	*c = append(*c, socket)
	return true
}

func (c *coreClaims) release() {
	for _, socket := range *c {
		_ = unix.Close(socket)
	}
	*c = nil
}

// claimCores chooses the n processors on which jobs run.
func (p *Pilot) claimCores(n int) ([]int, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("--pin-cores: %w", err)
	} else if allowed.Count() < n {
		return nil, fmt.Errorf("--pin-cores needs a processor for each of its %d slots, and this process may use %d: lower --slots", n, allowed.Count())
	}
	var own, others []int
	for core := 0; len(own) < n && len(own)+len(others) < allowed.Count(); core++ {
		if allowed.IsSet(core) && p.cores.claim(core) {
			own = append(own, core)
		} else if allowed.IsSet(core) {
			others = append(others, core)
		}
	}
	if len(own) < n {
		p.log.Warn("jobs share some processors with those of another pilot", "processors", others[:n-len(own)])
	}
	return append(own, others...)[:n], nil
}

// unpinned says why the pilot must not work here, if it cannot hold jobs to their cores as its site has asked.
func (p *Pilot) unpinned() error {
	if why := cmp.Or(p.boxes.Pinning(), p.boxes.Isolation()); why != nil && p.cfg.PinCores {
		return fmt.Errorf("jobs cannot be held to their cores, as --pin-cores asks: %w", why)
	}
	return nil
}
