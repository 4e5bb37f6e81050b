// Package dial makes every connection from one part of the grid to another: through the proxy if
// there is one, trusting only the grid's authority, and checking that the server has the expected role.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

const (
	connectTimeout = 10 * time.Second

	// Window is how much of an HTTP/2 connection may be on its way or unread. It is past what the kernel allows by default,
	// and carries 100 MB/s across 150 ms where that has been raised. Go's own is 1 MB in a server, which carries 6.
	Window = 16 << 20
)

// A Dialer reaches one grid.
type Dialer struct {
	network Network
	roots   *x509.CertPool
	clocks  []func() time.Time // by any of which a certificate may be valid
	proxy   func(*http.Request) (*url.URL, error)
	own     func(*tls.CertificateRequestInfo) (*tls.Certificate, error) // of a server
}

// New trusts the authority with the DER certificate ca. All connections go through the HTTP proxy
// at proxy or, if that is empty, as HTTPS_PROXY and NO_PROXY say.
func New(ca []byte, proxy string) (*Dialer, error) { return On(nil, ca, proxy) }

// On is New for a given network.
func On(network Network, ca []byte, proxy string) (*Dialer, error) {
	root, err := x509.ParseCertificate(ca)
	if err != nil {
		return nil, fmt.Errorf("read the grid's certificate: %w", err)
	}
	d := &Dialer{network: cmp.Or[Network](network, new(machine)), roots: x509.NewCertPool(), clocks: []func() time.Time{time.Now, steadyClock()}, proxy: http.ProxyFromEnvironment}
	d.roots.AddCert(root)
	if proxy != "" {
		u, err := url.Parse(proxy)
		if err != nil || u.Scheme != "http" || u.Port() == "" {
			return nil, fmt.Errorf("proxy %q is not of the form http://HOST:PORT", proxy)
		}
		d.proxy = http.ProxyURL(u)
	}
	return d, nil
}

// DialContext opens a plain TCP connection, through the proxy if there is one.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	proxy, err := d.proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if proxy == nil {
		return d.network.DialContext(ctx, network, address)
	}
	host := proxy.Host
	if proxy.Port() == "" {
		host = net.JoinHostPort(host, "80")
	}
	conn, err := d.network.DialContext(ctx, network, host)
	if err != nil {
		return nil, err
	}
	req := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user := proxy.User; user != nil {
		password, _ := user.Password()
		req.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := handOver(ctx, conn, req, http.StatusOK); err != nil {
		return nil, fmt.Errorf("reach %s through proxy %s: %w", address, proxy.Host, err)
	}
	return conn, nil
}

// Bulk returns a new HTTP/1.1 transport, on which each request has a connection to itself.
// It sets no limit on a stalled response; the caller does.
func (d *Dialer) Bulk(role api.Role) *http.Transport {
	dial := d.DialContext
	if role == api.Role_ROLE_STORE { // to which bodies are striped
		dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := d.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &Batched{Conn: conn}, nil
		}
	}
	return &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     d.TLS(role),
		TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
}

// Frame is the largest of HTTP/2's frames that either end takes. Only a whole frame counts as a sign of life,
// so with larger ones a thin link looks silent while it is busiest.
const Frame = 16 << 10

// Control returns a new HTTP/2 transport, which shares one connection to each server and
// fails its calls once that server has not answered a ping for about silence.
func (d *Dialer) Control(role api.Role, silence time.Duration) *http.Transport {
	t := d.Bulk(role)
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP2(true)
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: silence / 3, PingTimeout: silence * 2 / 3, MaxReceiveBufferPerStream: Window, MaxReadFrameSize: Frame}
	t.TLSHandshakeTimeout = min(connectTimeout, 2*silence)
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, silence)
		defer cancel()
		return d.DialContext(ctx, network, address)
	}
	return t
}

// WithToken returns a client that sends the current token with each request that has none of its own.
func WithToken(transport http.RoundTripper, token func() string) *http.Client {
	return &http.Client{Transport: bearer{transport, token}}
}

type bearer struct {
	next  http.RoundTripper
	token func() string
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Authorization") == "" {
		r = r.Clone(r.Context())
		auth.SetBearer(r, b.token())
	}
	return b.next.RoundTrip(r)
}

func (b bearer) CloseIdleConnections() { (&http.Client{Transport: b.next}).CloseIdleConnections() }
