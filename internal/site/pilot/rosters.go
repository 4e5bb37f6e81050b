package pilot

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// rosterPlaces does not heed TMPDIR, which batch systems set anew for each pilot.
// Read-only containers, and services with a /tmp of their own, still have the second.
func rosterPlaces() []string { return []string{"/tmp", "/dev/shm"} }

const noRoster = "this account's pilots cannot find each other: keep their --dir out of every --mount, or let them write in /tmp or /dev/shm"

// rosters are all those in which a pilot is listed. Two pilots find each other if they share one.
type rosters []*roster

// enterRosters keeps the pilot that works in the folder work listed in each of places, until it leaves.
func enterRosters(work string, places ...string) (all rosters) {
	for _, place := range places {
		r := enterRoster(filepath.Join(place, fmt.Sprint("tess-roster-", os.Geteuid())), work)
		r.keep(2*time.Second, 10*time.Minute)
		all = append(all, r)
	}
	return all
}

// unlisted says why the pilot is in no roster, if it is in none.
func (all rosters) unlisted() (why error) {
	for _, r := range all {
		if r.err == nil {
			return nil
		}
		why = errors.Join(why, r.err)
	}
	return why
}

// others maps the other pilots' folders, and those that killed ones have left, to the names of their links.
func (all rosters) others() map[string]string {
	found := map[string]string{}
	for _, r := range all {
		if r.enter() != nil { // again, since old files in /tmp get removed
			continue
		}
		entries := r.entries()
		for _, link := range slices.Sorted(maps.Keys(entries)) {
			if work := entries[link]; work != r.work {
				found[work] += filepath.Base(link)
			}
		}
	}
	return found
}

func (all rosters) leave() {
	for _, r := range all {
		r.leave()
	}
}
