package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/localpath"
)

// A mount is shown whole, and one that would show a secret is refused. Nothing else is sure: the kernel drops a cover
// when the file under it is replaced, and a folder that is rebuilt without the secret lacks what the host adds later.
// There are two exceptions. The top of /etc is rebuilt, since it holds no job's data. And the pilot's own
// folder may be covered with a hidden one above it, which cannot be replaced while the pilot works.

const (
	settings     = "/etc"
	gridSettings = settings + "/tess"
)

// secrets is what no sandbox shows. All paths are full ones.
type secrets struct {
	who       identity
	private   string   // see Config
	hidden    []string // likewise
	elsewhere []string // likewise
	covered   []string // those of hidden that hold private, with no links
}

func newSecrets(cfg Config, who identity) (s secrets, err error) {
	s = secrets{who: who, elsewhere: cfg.Elsewhere}
	if cfg.Private != "" {
		if s.private, err = resolve(cfg.Private); err != nil {
			return s, err
		}
	}
	for _, path := range cfg.Hide {
		if path, err = localpath.Abs(path); err != nil {
			return s, err
		}
		if at, err := resolve(path); err == nil && within(s.private, at) {
			s.covered = append(s.covered, at)
		} else {
			s.hidden = append(s.hidden, path)
		}
	}
	return s, nil
}

// hide takes the secrets, as they lie now, out of a plan, or says how to lay out the machine so that it can.
func (s secrets) hide(plan []mount) ([]mount, error) {
	hidden := s.hidden
	if exists(gridSettings) {
		hidden = append(slices.Clip(hidden), gridSettings)
	}
	places, inSettings := make([][]string, len(hidden)), []string{}
	for i, path := range hidden {
		var err error
		if places[i], err = follow(path); err != nil {
			return nil, fmt.Errorf("cannot hide %s from jobs: %w", path, err)
		}
		if len(places[i]) > 0 && filepath.Dir(places[i][0]) == settings {
			inSettings = append(inSettings, filepath.Base(places[i][0]))
		}
	}
	if len(inSettings) > 0 && !innermost(plan, settings).Shared {
		var err error
		if plan, err = rebuild(plan, s.who, settings, mount{Target: settings, Own: true}, func(name string) bool { return slices.Contains(inSettings, name) }); err != nil {
			return nil, fmt.Errorf("cannot hide what lies in %s from jobs: %w", settings, err)
		}
	}
	for _, dir := range s.covered {
		switch by := showing(plan, dir); {
		case by == "":
		case by == dir:
			return nil, fmt.Errorf("cannot show %s to jobs, since it holds the grid's credentials or other jobs: keep software in a folder of its own", dir)
		case !dirlock.Local(dir): // the kernel drops the cover if the server ever fails to confirm the folder
			return nil, fmt.Errorf("cannot keep %s from jobs, since it lies in %s, which they see, and not on a local disk: "+
				"give --dir a folder elsewhere, or --mount only the folders that jobs need", dir, by)
		}
		plan = cover(plan, dir)
	}
	if by := showing(plan, s.private); by != "" && s.who.closed(s.private)&unix.X_OK == 0 {
		return nil, fmt.Errorf("cannot keep jobs from each other's files, since %s lies in %s, which they see whole: give --dir a folder elsewhere, "+
			"or --mount only the folders that jobs need. On a local disk, one folder that all this account's pilots share may be both --dir and --hide",
			filepath.Dir(s.private), by)
	}
	for i, path := range hidden {
		for _, place := range places[i] {
			// The suffix is how the kernel names a shell's here-document.
			if by := showing(plan, place); by != "" && !strings.HasSuffix(place, " (deleted)") && (exists(path) || !slices.Contains(s.elsewhere, path)) {
				return nil, fmt.Errorf("cannot keep %s from jobs, since they see %s whole: move it out, as to %s, or --mount only the folders that jobs need",
					path, by, gridSettings)
			}
		}
	}
	for _, path := range s.who.rootSecrets() {
		if at, err := resolve(path); err == nil {
			plan = cover(plan, at)
		}
	}
	return plan, nil
}

// showing returns the host's folder through which a plan shows path, if it does.
func showing(plan []mount, path string) string {
	for _, at := range targets(plan, path) {
		return innermost(plan, at).Source
	}
	return ""
}

func cover(plan []mount, path string) []mount {
	for _, at := range targets(plan, path) {
		plan = append(plan, mount{Kind: hidden, Target: at, file: identify(path)})
	}
	return plan
}

// follow lists the places of a path, with no links above them: its own, and that of each link's target in turn.
// A path that leads nowhere ends at the first part that is missing.
func follow(path string) (places []string, _ error) {
	const mostLinks = 40 // as in Linux
	for range mostLinks {
		dir, name := filepath.Split(strings.TrimRight(path, "/"))
		if name == "" {
			break
		}
		dir, err := filepath.EvalSymlinks(dir)
		if unreachable(err) {
			path = strings.TrimSuffix(strings.TrimRight(path, "/"), name)
			continue
		} else if err != nil {
			return nil, err
		}
		places = append(places, filepath.Join(dir, name))
		if path, _ = os.Readlink(filepath.Join(dir, name)); path == "" { // it is no link
			break
		}
		if !filepath.IsAbs(path) {
			path = dir + "/" + path
		}
	}
	return places, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// targets lists where a plan shows one of the host's paths.
func targets(plan []mount, path string) (all []string) {
	for _, m := range plan {
		if m.Kind != readOnly || !within(path, m.Source) {
			continue
		}
		if at := m.Target + path[len(m.Source):]; innermost(plan, at) == m && !slices.Contains(all, at) {
			all = append(all, at)
		}
	}
	return all
}
