package dial_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.org/tess/internal/platform/dial"
)

// dawdler accepts connections on which the peer answers before Write returns.
type dawdler struct{ net.Listener }

type dawdling struct{ net.Conn }

func (l dawdler) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return dawdling{conn}, err
}

func (c dawdling) Write(p []byte) (int, error) {
	defer time.Sleep(100 * time.Millisecond)
	return c.Conn.Write(p)
}

func TestUpgradedLosesNoByteOfAQuickClient(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn := dial.Upgraded(w, r, "echo/1"); conn != nil {
			defer conn.Close()
			_, _ = io.CopyN(conn, conn, 4)
		}
	}))
	server.Listener = dawdler{server.Listener}
	server.StartTLS()
	defer server.Close()
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	req.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"echo/1"}}
	resp, err := server.Client().Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	_, _ = io.WriteString(resp.Body.(io.Writer), "12345")
	if got, _ := io.ReadAll(resp.Body); string(got) != "1234" {
		t.Errorf("the server read %q", got)
	}
}
