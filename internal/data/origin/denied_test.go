package origin

import (
	"fmt"
	"net/http"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// Bug 8002.
func TestACopyThatItsServerRefusesIsNotCalledBad(t *testing.T) {
	t.Parallel()
	s := newSite(t, func(files http.Handler, w http.ResponseWriter, r *http.Request) {
		switch r.Method {
		case "PROPFIND":
			w.WriteHeader(http.StatusMultiStatus)
			fmt.Fprint(w, `<multistatus xmlns="DAV:"><response><href>/file</href><status>HTTP/1.1 403 Forbidden</status></response></multistatus>`)
		case http.MethodGet:
			w.WriteHeader(http.StatusForbidden)
		default:
			files.ServeHTTP(w, r)
		}
	})
	leader := dial.WithToken(s.Matchmaker.Dialer.Bulk(api.Role_ROLE_ORIGIN), func() string { return s.Matchmaker.Token(auth.Data) })
	defer leader.CloseIdleConnections()
	for {
		answer, err := api.NewArchiveClient(leader, "https://"+s.origin.Address).Hash(t.Context(), &api.HashRequest{File: s.entry, Round: "1"})
		if s.check(err); answer.GetFailed() {
			return
		} else if !answer.GetPending() {
			t.Fatalf("it answers {%v}, and not that it cannot tell", answer)
		}
	}
}
