package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
)

// serveArchives puts a server before each of this machine's archives that has a limit, and has its origin read from that.
func (m *machine) serveArchives(ctx context.Context) error {
	m.archives = map[string]*shaper.Archive{}
	for _, o := range m.scenario.Origins {
		if !o.Limited() || m.processes[o.Name] == nil {
			continue
		}
		a, err := shaper.ServeArchive(ctx, o, shaper.Made(m.scenario, m.files, m.work.archive(o.Name)))
		if err != nil {
			return err
		}
		if m.archives[o.Name] = a; m.network != nil { // through whose proxy the origin calls
			m.network.Attach(shaper.Host{Name: "archive@" + o.Name}, a.Address)
		}
		n := &m.nodes[slices.IndexFunc(m.nodes, func(n node) bool { return n.Kind == scenario.KindOrigin && n.Name == o.Name })]
		n.args[slices.Index(n.args, "--archive")+1] = "http://" + a.Address + "/"
		n.args = append(n.args, "--spool-size", strconv.FormatInt(m.scenario.SpoolBytes(), 10)+"B")
	}
	return nil
}

// passTheDay stands for the time that datasets have been in the catalogue: origins may read them at any rate, until they have rested for two leases.
func (m *machine) passTheDay(ctx context.Context) error {
	for name, a := range m.archives {
		if m.scenario.ArchiveAgeS == 0 {
			break
		}
		if err := a.AwaitRest(ctx, scenario.Seconds(2*m.scenario.LeaseS())); err != nil {
			return fmt.Errorf("%s is still reading its archive: %w", name, err)
		}
	}
	return nil
}

func (m *machine) limitArchives(on bool) {
	for _, a := range m.archives {
		a.Limit(on)
	}
}

func (m *machine) closeArchives() (err error) {
	for name, a := range m.archives {
		err = errors.Join(err, a.Close())
		m.log.Add(history.Entry{Archive: &history.Archive{Origin: name, Bytes: a.Sent()}})
	}
	return err
}
