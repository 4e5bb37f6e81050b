package dial

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// A Refusal is an answer that does not hand the connection over.
type Refusal struct {
	Code int
	text string
}

func (r *Refusal) Error() string { return "it answered " + r.text }

// Upgrade returns a connection on which a server of the role has switched from HTTP/1.1 to protocol. The token may be empty.
func (d *Dialer) Upgrade(ctx context.Context, role api.Role, address, path, protocol, token string) (*tls.Conn, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	req.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
	if token != "" {
		auth.SetBearer(req, token)
	}
	raw, err := d.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, d.TLS(role))
	return conn, handOver(ctx, conn, req, http.StatusSwitchingProtocols)
}

// Upgraded is the server's side of Upgrade. It returns nil if the request was not for protocol, or has gone.
func Upgraded(w http.ResponseWriter, r *http.Request, protocol string) *tls.Conn {
	if r.Header.Get("Upgrade") != protocol || r.ProtoMajor != 1 || r.TLS == nil {
		w.Header().Set("Upgrade", protocol)
		http.Error(w, "this server speaks "+protocol+", as an upgrade of HTTP/1.1; run both ends at one version", http.StatusUpgradeRequired)
		return nil
	}
	// Hijack before answering: until then net/http reads on, and would take the client's first byte.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil
	}
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n") // the first read will fail too
	return conn.(*tls.Conn)
}

// handOver makes the request after which conn is no longer HTTP's, and closes conn unless the answer is want. The client
// speaks first in all our protocols, so neither this reader nor TLS can swallow a byte of what follows.
func handOver(ctx context.Context, conn net.Conn, req *http.Request, want int) (err error) {
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) }) // fails only once closed
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
		if err != nil {
			conn.Close()
		}
	}()
	if err := req.Write(conn); err != nil {
		return err
	}
	resp, err := http.ReadResponse(bufio.NewReader(conn), req) //nolint:bodyclose // the body is the connection
	if err != nil || resp.StatusCode == want {
		return err
	}
	if req.Method != http.MethodConnect { // a proxy sends a web page, and may never end it
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<10)) // the status alone will do
		resp.Status += ": " + strings.TrimSpace(string(reason))
	}
	return &Refusal{resp.StatusCode, resp.Status}
}
