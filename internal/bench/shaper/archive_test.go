package shaper

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/webdav"

	"example.org/tess/internal/bench/scenario"
)

func TestAnArchiveLimitsEachFileAndAllTogether(t *testing.T) {
	t.Parallel()
	dir, content := t.TempDir(), bytes.Repeat([]byte("tess"), 10_000)
	for _, name := range strings.Split("abcdefgh", "") {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	a, err := ServeArchive(t.Context(), scenario.Origin{ArchiveBytesPerS: 400_000, FileBytesPerS: 200_000}, webdav.Dir(dir))
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	ask := func(method, name string) []byte {
		req, _ := http.NewRequestWithContext(t.Context(), method, "http://"+a.Address+"/"+name, nil)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Error(err)
			return nil
		}
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		return body
	}
	ask(http.MethodDelete, "a")
	ask(http.MethodGet, "a")
	a.Limit(true)
	for names, least := range map[string]time.Duration{"aaa": 600 * time.Millisecond, "abcdefgh": 800 * time.Millisecond} {
		var readers sync.WaitGroup
		began := time.Now()
		for _, name := range strings.Split(names, "") {
			readers.Go(func() {
				if got := ask(http.MethodGet, name); !bytes.Equal(got, content) {
					t.Errorf("%s came as %d other bytes", name, len(got))
				}
			})
		}
		if readers.Wait(); time.Since(began) < least-lateness-maxOwed {
			t.Errorf("%s took only %v", names, time.Since(began))
		}
	}
	if err := a.AwaitRest(t.Context(), 100*time.Millisecond); err != nil || a.Sent() != 11*40_000 {
		t.Errorf("it counted %d bytes: %v", a.Sent(), err)
	}
}
