package courier

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/destination"
)

func TestAFileThatAClusterLacksIsNotCalledLost(t *testing.T) {
	for _, cluster := range []bool{false, true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Server", "XrootD/v5.9.2")
			switch {
			case r.URL.Path == "/skim/absent":
				http.NotFound(w, r)
			case cluster && r.URL.RawQuery == "":
				http.Redirect(w, r, r.URL.Path+"?server=a", http.StatusFound)
			default:
				_, _ = io.WriteString(w, "x")
			}
		}))
		t.Cleanup(server.Close)
		d, err := destination.Open(&api.Destination{Url: server.URL}, nil)
		if err != nil {
			t.Fatal(err)
		}
		at := &recalled{folder: d.In("skim", func() {}), mark: destination.Small("mark", []byte("x")).File}
		for name, lost := range map[string]bool{"absent": !cluster, "shortened": true} {
			if _, err := at.read(t.Context(), name, 0, 2); err == nil || errors.Is(err, ErrMissing) != lost {
				t.Errorf("%s, where cluster is %t: %v", name, cluster, err)
			}
		}
	}
}
