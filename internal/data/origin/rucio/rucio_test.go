package rucio

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/data/remote/remotetest"
)

func file(t *testing.T, text string) string {
	name := t.TempDir() + "/file"
	if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return name
}

func TestAStreamThatEndsEarlyHidesNoFile(t *testing.T) {
	server := &remotetest.Rucio{Collections: map[string][]remotetest.RucioFile{"d": {{Name: "a", RSEs: []string{"A"}}, {Name: "b", RSEs: []string{"A"}}}}}
	c, err := Open(file(t, "url: https://example.com\nrse: A\ncredentials: "+file(t, remotetest.RucioToken)),
		archive.Config{Location: "https://door.example.org/pnfs/A/rucio", Access: remotetest.InMemory(t, server)})
	if err != nil {
		t.Fatal(err)
	}
	server.Short.Store("/files")
	if _, err := c.Files(t.Context(), []string{"data:d"}); err == nil || !strings.Contains(err.Error(), "only 1 were listed") || errors.As(err, new(Refusal)) {
		t.Errorf("a short list of files gave %v", err)
	}
	server.Short.Store("/list")
	files, err := c.Files(t.Context(), []string{"data:d"})
	if err != nil || !slices.ContainsFunc(files, func(f *api.RucioFile) bool {
		return f.GetName() == "data:b" && strings.Contains(f.GetLack(), "cut short")
	}) {
		t.Errorf("a short list of replicas gave %v, %v", files, err)
	}
}

func TestAnEmptyStatusIsNoEmptyDataset(t *testing.T) {
	c, err := Open(file(t, "url: https://example.com\nrse: A\ncredentials: "+file(t, remotetest.RucioToken)),
		archive.Config{Location: "https://door.example.org/A", Access: remotetest.InMemory(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Files(t.Context(), []string{"data:d"}); err == nil || errors.As(err, new(Refusal)) {
		t.Error(err)
	}
}

func TestBadSettingsAreRefusedAtOnce(t *testing.T) {
	for text, want := range map[string]string{
		"url: http://example.com":                                      "https://",
		"url: https://example.com\nres: A":                             "line 2",
		"url: https://example.com":                                     "rse must",
		"url: https://example.com\nrse: A":                             "prefix must",
		"url: https://example.com\nauth_url: nope":                     "line 2: auth_url must",
		"url: https://example.com\nrse: A\nprefix: /":                  "needed to log in",
		"url: https://example.com\nrse: A\nprefix: /\ncredentials: no": "no such file",
	} {
		if _, err := Open(file(t, text), archive.Config{Location: "/archive"}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}
