package destination

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestNoServerIsSentANameThatCouldLeaveItsFolder(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the server got %s %s", r.Method, r.URL)
		http.NotFound(w, r)
	}))
	defer server.Close()
	for _, url := range []string{server.URL, "s3+" + server.URL + "/bucket/prefix"} {
		d, err := Open(&api.Destination{Url: url}, nil)
		check(t, err)
		f, ctx := d.In("user/ann/skim", func() {}), t.Context()
		for _, name := range []string{`0/..\..\..\bob\x`, `0/a\..`, "0/%2e%2e/%2E%2e/x", "0/..%2f..%2fx", "0/..%5c..%5Cx", "0/%252e%252e/x", "0/100%/%2e%2e/x"} {
			file := Small(name, nil)
			_, _, err := f.Read(ctx, name, 0)
			want(t, "read "+name, err, ErrName)
			want(t, "put "+name, f.Put(ctx, file, false), ErrName)
			want(t, "tidy "+name, d.In("user/ann/"+name, func() {}).Tidy(ctx), ErrName)
		}
	}
}

func TestOrdinaryOddNamesStillPass(t *testing.T) {
	for url, names := range map[string][]string{
		"s3+http://127.0.0.1/bucket": {"0/a..b", "0/...", "0/50%", "0/a%20b", "0/a\nb", `0/\mu`, strings.Repeat("a/", 400) + "b"},
		t.TempDir():                  {`0/..\..\x`, "0/%2e%2e/x"},
	} {
		for _, name := range names {
			if _, err := folderAt(t, &api.Destination{Url: url}).locate(name); err != nil {
				t.Errorf("%s: %v", url, err)
			}
		}
	}
}
