package shaper

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/internal/bench/scenario"
)

func TestAnArchiveOfHolesServesItsFilesContents(t *testing.T) {
	s := &scenario.Scenario{Files: []scenario.File{{Name: "a", Size: 200_000, ContentSeed: "1"}, {Name: "b", Size: 200_000, ContentSeed: scenario.QuickSeed + "1"}}}
	dir := t.TempDir()
	a, err := ServeArchive(t.Context(), scenario.Origin{}, Made(s, s.Archive(), dir))
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	for _, f := range s.Files {
		if err := os.WriteFile(filepath.Join(dir, f.Name), make([]byte, f.Size), 0o644); err != nil {
			t.Fatal(err)
		}
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+a.Address+"/"+f.Name, nil)
		req.Header.Set("Range", "bytes=70001-170000")
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		got, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		if want := f.Content(70_001, 100_000); !bytes.Equal(got, want) || bytes.Count(got, []byte{0}) > 1000 {
			t.Errorf("%s: got %d bytes that are not its content", f.Name, len(got))
		}
	}
}
