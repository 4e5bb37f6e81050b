package origin

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/platform/liveness"
)

func TestAFolderIsReportedWhileItHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, mended := &mount{dir: "/archive"}, make(chan struct{})
		go watch(t.Context(), m, time.Second, liveness.Unhung(time.Minute, func() (int, error) { <-mended; return 0, nil }))
		expect := func(after time.Duration, problems int) {
			t.Helper()
			if time.Sleep(after); len(m.problems()) != problems {
				t.Errorf("it reports %q", m.problems())
			}
		}
		expect(59*time.Second, 0)
		expect(2*time.Second, 1)
		close(mended)
		expect(2*time.Second, 0)
	})
}
