package destination

import (
	"context"
	"fmt"
	"io"
	"os"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"example.org/tess/api"
)

// Bug 8861.
func TestReadsThatHangHoldUpNoOtherFolderAndFewOfThemNoOtherFile(t *testing.T) {
	for sound, hungFiles := range map[string]int{"a/sound": 24, "b/sound": 2000} {
		synctest.Test(t, func(t *testing.T) {
			top, files := t.TempDir(), fstest.MapFS{sound: {Data: []byte("x")}}
			for i := range hungFiles {
				files[fmt.Sprint("a/", i)] = &fstest.MapFile{}
			}
			d, err := Open(&api.Destination{Url: top}, nil)
			if err != nil || os.CopyFS(top, files) != nil {
				t.Fatal("no destination:", err)
			}
			hung, wake := io.Pipe()
			defer wake.Close()
			var readers []inTurn
			for i := range 2000 {
				r, _, err := d.backend.read(t.Context(), fmt.Sprint("a/", i%hungFiles), 0, false)
				if err != nil || r.Close() != nil {
					t.Fatal("no reader:", err)
				}
				readers = append(readers, r.(readCloser).Reader.(inTurn))
			}
			for _, r := range readers {
				r.r = hung
				go func() { _, _ = r.Read(make([]byte, 1)) }()
			}
			synctest.Wait()
			soon, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			r, _, err := d.backend.read(soon, sound, 0, false)
			if err != nil {
				t.Fatalf("beside %d files that hang, %s cannot be opened: %v", hungFiles, sound, err)
			}
			defer r.Close()
			if text, err := io.ReadAll(r); string(text) != "x" {
				t.Errorf("beside %d files that hang, %s gives %q and %v", hungFiles, sound, text, err)
			}
		})
	}
}
