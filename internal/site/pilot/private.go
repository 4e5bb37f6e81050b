package pilot

import (
	"fmt"
	"os"
	"path/filepath"

	"example.org/tess/internal/platform/dirlock"
)

// A job has its pilot's account, so it can read another pilot's folder and token if a mount shows them. The pilots of one machine
// tell each other where those are (package sandbox). Those of other machines cannot, so on a shared file system only the site can know.

// sharedSecret says why the pilot must not work here, if another machine's jobs might be shown its folder or its token.
func (p *Pilot) sharedSecret() error {
	if p.cfg.NeverMounted || !p.boxes.LendsAccount() {
		return nil
	}
	paths := []string{filepath.Dir(p.folder.dir)}
	if info, err := os.Stat(p.cfg.TokenFile); err == nil && info.Mode().IsRegular() {
		paths = append(paths, p.cfg.TokenFile)
	}
	for _, path := range paths {
		if !dirlock.Local(path) {
			return fmt.Errorf("%s is on a shared file system, where the jobs of this account's pilots on other machines could read it through a mount; "+
				"use a local disk, or give --never-mounted if none of those pilots has a --mount or --cvmfs folder that holds it", path)
		}
	}
	return nil
}
