package origin

import (
	"errors"
	"hash/adler32"
	"os"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/node/nodetest"
)

// Bug 8005.
func TestAReplicaThatWasSetAsideIsReadAgainOnceItHasChanged(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]func(whole int) int{"empty": func(int) int { return 0 }, "zeros": func(whole int) int { return whole }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSiteOn(t, nodetest.New(t, &api.Settings{LeaseS: time.Hour.Seconds()}), 0, nil)
			s.entry.Adler32 = new(adler32.Checksum(s.data))
			s.write(make([]byte, size(len(s.data))))
			for range 2 {
				if err := s.outcome(); !errors.Is(err, content.ErrUnavailable) {
					t.Fatalf("a bad replica gave %v", err)
				}
			}
			s.check(os.Remove(s.dir + "/file"))
			s.write(s.data)
			s.check(s.outcome())
		})
	}
}
