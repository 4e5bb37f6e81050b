package localgrid

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/platform/localpath"
)

// resolveDestinations makes their paths absolute, and their folders.
func (s *Shape) resolveDestinations() error {
	s.Destinations = slices.Clone(s.Destinations)
	for i, to := range s.destinations() {
		if to.Name == "" || to.Url == "" || strings.Contains(to.Url, "://") {
			return fmt.Errorf("--destination %s: write it like NAME=FOLDER; grid.yaml takes servers too", s.Destinations[i])
		}
		folder, err := localpath.Abs(to.Url)
		if err == nil {
			err = os.MkdirAll(folder, 0o777)
		}
		if err != nil {
			return err
		}
		s.Destinations[i] = to.Name + "=" + folder
	}
	return nil
}

func (s Shape) destinations() (all []*api.Destination) {
	for _, text := range s.Destinations {
		name, folder, _ := strings.Cut(text, "=")
		all = append(all, &api.Destination{Name: name, Url: folder})
	}
	return all
}

// amendDestinations gives a layout those that are new in the shape. It takes none away, since one may have the only copy of some outputs.
func (s Shape) amendDestinations(layout *api.Layout, before Shape) {
	for i, to := range s.destinations() {
		if slices.Contains(before.Destinations, s.Destinations[i]) {
			continue
		}
		if known := (&api.Directory{Layout: layout}).Destination(to.Name); known != nil {
			known.Url = to.Url
		} else {
			layout.Destinations = append(layout.Destinations, to)
		}
	}
}
