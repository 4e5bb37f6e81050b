package pilot

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"example.org/tess/internal/site/fence"
)

// barred lists the metadata services that jobs must not connect to.
func (cfg *Config) barred() (barred fence.Barred, err error) {
	if cfg.Unbarred {
		return nil, nil
	}
	barred = fence.Metadata()
	if cfg.Cloud == nil {
		return barred, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*checkTime)
	defer cancel()
	moved, err := cfg.Cloud.Moved(ctx)
	if err != nil {
		return nil, fmt.Errorf("find the metadata service, to keep jobs from it: %w", err)
	}
	return append(barred, moved...), nil
}

// confines reports whether jobs are to have only TCP. Barring single addresses must not cost them the rest of the network.
func (cfg *Config) confines() bool {
	return cfg.GridOnly || slices.ContainsFunc(cfg.Barred, func(r fence.Range) bool { return !r.Single })
}

// confinement is what the site has asked for.
func (cfg *Config) confinement() fence.Confinement {
	if !cfg.confines() {
		var c fence.Confinement
		for _, r := range cfg.Barred {
			c.Addresses = append(c.Addresses, netip.AddrPortFrom(r.Prefix.Addr(), r.Port))
		}
		return c
	}
	c := fence.Confinement{Ranges: cfg.Barred, GridOnly: cfg.GridOnly}
	if len(c.Ranges) > 0 {
		conf, _ := os.ReadFile("/etc/resolv.conf") // without it the machine has none
		for line := range strings.Lines(string(conf)) {
			if words := strings.Fields(line); len(words) > 1 && words[0] == "nameserver" {
				if address, err := netip.ParseAddr(words[1]); err == nil {
					c.NameServers = append(c.NameServers, address.Unmap().WithZone(""))
				}
			}
		}
	}
	return c
}

// A pilot that cannot guard its jobs takes none, unless its site has said that it may.

// unfenced says why the pilot must not work here, if it cannot keep jobs from what it should.
// That takes isolation too, or a job could have another process connect for it.
func (p *Pilot) unfenced() error {
	switch why := cmp.Or(p.boxes.Fencing(), p.boxes.Isolation()); {
	case why != nil && len(p.cfg.Barred) > 0:
		return fmt.Errorf("jobs cannot be kept from what --bar names: %w", why)
	case why != nil && p.cfg.GridOnly:
		return fmt.Errorf("jobs cannot be kept to the grid, as --network grid-only asks: %w", why)
	case p.cfg.Unbarred:
	case p.cfg.Cloud == nil && (p.cfg.Unguarded || p.cfg.NoNamespaces && p.boxes.Fencing() == nil):
	case why != nil:
		return fmt.Errorf("jobs cannot be kept from a cloud's metadata service (%w); give --lend-metadata if the machine is not on a cloud, or has no credentials there", why)
	}
	return nil
}

// untraced is likewise for a machine that forbids tracing.
func (p *Pilot) untraced() error {
	if why := p.boxes.Tracing(); why != nil && !p.cfg.NoTracing && !p.cfg.Unguarded {
		return fmt.Errorf("jobs cannot be traced here (%w), so one that a stray signal or a brief fault of the disk had cut short could commit; "+
			"allow ptrace, on Linux 5.3 or later, or accept that with --no-tracing", why)
	}
	return nil
}
