package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// CheckMounts refuses a layout in which jobs would see a secret once it is renewed, or could not enter a mount.
// optional has all the Mounts that tenants may ask for. elsewhere has the hidden paths that are another machine's, unless they are here now.
// Once it has passed, no sandbox is built that would not pass.
func (h *Host) CheckMounts(optional map[string]string, elsewhere ...string) error {
	if h.isolation != nil {
		return nil //nolint:nilerr // without isolation nothing is mounted
	}
	whole, err := h.withMounts(optional)
	if err != nil {
		return err
	}
	plan, err := h.secrets.hide(slices.Clone(whole))
	if err != nil {
		return err
	}
	if err := h.check(whole, plan, elsewhere); err != nil {
		return err
	}
	for _, m := range whole {
		if m.Shared && exists(m.Source+"/.") && h.who.closed(m.Source)&unix.X_OK != 0 && innermost(plan, m.Target) == m {
			return fmt.Errorf("cannot show %s to jobs: they run as nobody, who may not enter it; open it with chmod o+rx", m.Source)
		}
	}
	h.secrets.elsewhere.Store(&elsewhere)
	return nil
}

// ShowsJobsFolders reports whether the sandboxes lie in a mount, where only a cover keeps other jobs of the account out of them.
func (h *Host) ShowsJobsFolders() bool {
	return h.isolation == nil && !h.who.Demote && len(targets(h.mounts, h.dir)) > 0
}

// checkedPlan is hide, and a refusal if the host's files have since become such as CheckMounts refuses.
func (h *Host) checkedPlan(whole []mount) ([]mount, error) {
	elsewhere := h.secrets.elsewhere.Load()
	// For a moment a secret that is being renewed has a temporary file beside it, or two versions.
	const tries, pause = 5, 20 * time.Millisecond
	for try := 1; ; try++ {
		plan, err := h.secrets.hide(slices.Clone(whole))
		if err != nil || elsewhere == nil {
			return plan, err
		}
		if err := h.check(whole, plan, *elsewhere); err == nil || try == tries {
			return plan, err
		}
		time.Sleep(pause)
	}
}

func (h *Host) check(whole, plan []mount, elsewhere []string) error {
	for _, path := range h.secrets.named {
		if !exists(path) && slices.Contains(elsewhere, path) {
			continue
		}
		if err := h.checkSecret(path, whole, plan); err != nil {
			return err
		}
	}
	return nil
}

// checkSecret refuses a file that whole shows, and that plan can only cover, because its folder is shown as it is.
func (h *Host) checkSecret(path string, whole, plan []mount) error {
	places, err := follow(path)
	if err != nil || len(places) == 0 {
		return err
	}
	file := places[len(places)-1]
	// The last is how the kernel names a shell's here-document.
	if len(targets(whole, file)) == 0 || exists(file+"/.") || h.who.cannotRead(whole, file) || strings.HasSuffix(file, " (deleted)") {
		return nil
	}
	// Factories of every release name their own machine's files, which are mostly in its system folders.
	if !exists(file) && !slices.ContainsFunc(whole, func(m mount) bool { return m.Shared && within(file, m.Source) }) {
		return nil
	}
	for dir := filepath.Dir(file); dir != "/"; dir = filepath.Dir(dir) {
		if link := filepath.Join(filepath.Dir(dir), volumeLink); strings.HasPrefix(filepath.Base(dir), "..") && exists(link) {
			places = append(places, link)
		}
	}
	for _, place := range places {
		if dir := filepath.Dir(place); len(targets(plan, dir)) > 0 {
			mounts, _ := readMounts() // it serves only the message
			why, _ := whyWhole(dir, h.dir, h.secrets.most(dir), mounts)
			return fmt.Errorf("cannot keep %s from jobs when it is replaced or made, since they see %s, which %s: "+
				"keep it where they do not look, or in a folder of its own that you --hide", path, dir, cmp.Or(why, "keeps changing"))
		}
	}
	return nil
}

// cannotRead reports whether permissions keep programs from a file, wherever plan shows it.
func (id identity) cannotRead(plan []mount, file string) bool {
	if errors.Is(unix.Access(file, unix.R_OK), unix.EACCES) || id.closed(file)&unix.R_OK != 0 {
		return true
	}
	closed := filepath.Dir(file)
	for closed != "/" && id.closed(closed)&unix.X_OK == 0 {
		closed = filepath.Dir(closed)
	}
	// A mount opens the way to its source, and that folder too if it can be rebuilt.
	return closed != "/" && !slices.ContainsFunc(targets(plan, file), func(at string) bool {
		source := innermost(plan, at).Source
		return !within(closed, source) || closed == source && source != filepath.Dir(file)
	})
}
