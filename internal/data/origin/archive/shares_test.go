package archive

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/platform/diskturns"
)

// Bug 6904.
func TestCallsThatHangBelowAFolderLeaveTurnsForAllOthers(t *testing.T) {
	for _, hung := range []string{"mount/N", "mount/N/file", "a/b/mount/N/c/file", "a/b/file"} {
		synctest.Test(t, func(t *testing.T) {
			d := directory{t.TempDir(), diskturns.NewShares(directoryCalls, directoryCalls)}
			well, begun, ended := make(chan struct{}), atomic.Int64{}, atomic.Int64{}
			for i := range 2 * directoryCalls {
				name := strings.Replace(hung, "N", fmt.Sprint(i), 1)
				go func() {
					if d.calls.Take(t.Context(), name) == nil {
						begun.Add(1)
						<-well
						d.calls.Give(name)
						ended.Add(1)
					}
				}()
			}
			synctest.Wait()
			if held := begun.Load(); held < directoryCalls/2 || held > directoryCalls {
				t.Errorf("%s: %d calls are out", hung, held)
			}
			soon, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for _, sound := range []string{"sound", "a/sound", "a/b/sound", "a/b/disk/sound"} {
				check(t, os.MkdirAll(filepath.Join(d.top, filepath.Dir(sound)), 0o755))
				check(t, os.WriteFile(filepath.Join(d.top, sound), []byte("x"), 0o644))
				check(t, d.List(soon, sound, func(Entry) error { return nil }))
				data, _, err := d.Read(soon, sound, 0, 1)
				check(t, err)
				_, err = io.ReadAll(data)
				check(t, err)
				check(t, data.Close())
			}
			close(well)
			time.Sleep(2 * time.Second)
			if synctest.Wait(); ended.Load() != 2*directoryCalls || !reflect.DeepEqual(d.calls, diskturns.NewShares(directoryCalls, directoryCalls)) {
				t.Errorf("%s: %d calls have ended, and the shares are %v", hung, ended.Load(), d.calls)
			}
		})
	}
}
