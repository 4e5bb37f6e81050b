package remote

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"example.org/tess/internal/syntax/textfile"
)

// Access names the files with which a server is reached. Any may be empty, and each may be replaced while it is in use.
type Access struct {
	// Credentials holds a bearer token, or for S3 an access key, a secret key and optionally a session token.
	Credentials string
	// OAuth describes a client that gets bearer tokens from a provider.
	OAuth string
	// Cert holds an X.509 proxy, or any certificate with its key, in PEM.
	Cert string
	// CA is a file or a folder of PEM certificates to trust instead of the system's.
	CA string
	// Dial makes the connections; nil dials directly.
	Dial Dial
	// Tune, if set, adjusts each transport.
	Tune func(*http.Transport)
}

// A Client is an http.RoundTripper with the certificates of an Access, and the source of its tokens.
type Client struct {
	access Access
	oauth  *renewer

	mu        sync.Mutex
	transport *http.Transport
	loaded    string // how the certificates' files stood then
	expires   time.Time
}

// Open checks the files for use with a server at base. It needs no server to be up.
func (a Access) Open(base *url.URL) (_ *Client, err error) {
	c := &Client{access: a}
	switch {
	case a.OAuth != "" && a.Credentials != "":
		return nil, errors.New("give either a file of credentials or an OAuth client, and not both")
	case a.OAuth != "" && base.Scheme != "https":
		return nil, fmt.Errorf("an OAuth client's tokens go only to an https:// URL, and not to %s://", base.Scheme)
	case a.Cert != "" && !strings.HasSuffix(base.Scheme, "https"):
		return nil, fmt.Errorf("a certificate can be shown only to an https:// URL, and not to %s://", base.Scheme)
	case a.OAuth != "":
		if c.oauth, err = newRenewer(a); err != nil {
			return nil, err
		}
	}
	_, err = c.Transport()
	return c, err
}

// HasToken reports whether requests carry a secret.
func (c *Client) HasToken() bool { return c.access.Credentials != "" || c.oauth != nil }

// Token returns the bearer token, or "" if there is to be none.
func (c *Client) Token(ctx context.Context) (string, error) {
	if c.oauth != nil {
		return c.oauth.token(ctx)
	} else if c.access.Credentials == "" {
		return "", nil
	}
	words, err := readWords(c.access.Credentials, 1, 1, "one bearer token")
	return strings.Join(words, ""), err
}

// SetToken puts the bearer token on a request.
func (c *Client) SetToken(req *http.Request) error {
	token, err := c.Token(req.Context())
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	return err
}

// RoundTrip implements http.RoundTripper.
func (c *Client) RoundTrip(req *http.Request) (*http.Response, error) {
	transport, err := c.Transport()
	if err != nil {
		if req.Body != nil {
			_ = req.Body.Close()
		}
		return nil, errors.New(err.Error()) // a missing certificate must not pass for a missing file on the server
	}
	resp, err := transport.RoundTrip(req)
	if err == nil && c.oauth != nil && (resp.StatusCode == http.StatusUnauthorized || resp.StatusCode == http.StatusForbidden) {
		c.oauth.doubt()
	}
	return resp, err
}

// Transport returns one that has the certificates as they are now. A server judges a connection by the
// certificate that it began with, so renewed ones get new connections.
func (c *Client) Transport() (*http.Transport, error) {
	state := fileState(c.access.Cert) + fileState(c.access.CA)
	c.mu.Lock()
	defer c.mu.Unlock()
	valid := c.transport != nil && (c.access.Cert == "" || time.Now().Before(c.expires))
	if valid && state == c.loaded {
		return c.transport, nil
	}
	config, expires, err := c.access.loadTLS()
	if err != nil && valid { // the file may be half written
		return c.transport, nil
	} else if err != nil {
		return nil, err
	}
	if c.transport != nil {
		c.transport.CloseIdleConnections()
	}
	c.transport, c.loaded, c.expires = c.access.newTransport(config), state, expires
	return c.transport, nil
}

func fileState(name string) string {
	if name == "" {
		return ""
	}
	info, err := os.Stat(name)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintln(info.Size(), info.ModTime().UnixNano())
}

func (a Access) newTransport(config *tls.Config) *http.Transport {
	transport := &http.Transport{DialContext: a.Dial, MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute, DisableCompression: true, TLSClientConfig: config}
	if a.Dial == nil {
		transport.DialContext = new(net.Dialer).DialContext
	}
	if a.Tune != nil {
		a.Tune(transport)
	}
	return transport
}

func (a Access) loadTLS() (config *tls.Config, expires time.Time, err error) {
	config = &tls.Config{}
	if a.Cert != "" {
		var cert tls.Certificate
		if cert, expires, err = loadCert(a.Cert); err != nil {
			return nil, expires, err
		}
		// Go would hold back one of Certificates if the server lists authorities and not the one that signed the user's.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil }
	}
	if a.CA != "" {
		config.RootCAs = x509.NewCertPool()
		err = addAuthorities(config.RootCAs, a.CA)
	}
	return config, expires, err
}

// loadCert also says when the first certificate of the chain expires.
func loadCert(file string) (cert tls.Certificate, expires time.Time, _ error) {
	pem, err := textfile.Read(file)
	if err != nil {
		return cert, expires, err
	}
	if cert, err = tls.X509KeyPair(pem, pem); err != nil {
		return cert, expires, fmt.Errorf("%s must hold a proxy, or a certificate and its key with no pass phrase: %w", file, err)
	}
	for i, der := range cert.Certificate {
		link, err := x509.ParseCertificate(der)
		if err != nil {
			return cert, expires, fmt.Errorf("%s: %w", file, err)
		} else if i == 0 || link.NotAfter.Before(expires) {
			expires = link.NotAfter
		}
	}
	if !time.Now().Before(expires) {
		return cert, expires, fmt.Errorf("the certificate in %s expired at %s: renew it", file, expires.Format(time.RFC3339))
	}
	return cert, expires, nil
}

// authorityFile fits the certificates in a folder such as /etc/grid-security/certificates, and not its revocation lists and policies.
var authorityFile = regexp.MustCompile(`\.(\d+|pem|crt)$`)

func addAuthorities(pool *x509.CertPool, name string) error {
	files := []string{name}
	if entries, err := os.ReadDir(name); err == nil {
		files = nil
		for _, e := range entries {
			if authorityFile.MatchString(e.Name()) {
				files = append(files, filepath.Join(name, e.Name()))
			}
		}
	}
	var found bool
	var unread error // as of a link that has outlived its authority
	for _, file := range files {
		pem, err := os.ReadFile(file)
		found, unread = pool.AppendCertsFromPEM(pem) || found, errors.Join(unread, err)
	}
	if !found && unread != nil {
		return fmt.Errorf("read the server's certificates: %w", unread)
	} else if !found {
		return fmt.Errorf("%s holds no PEM certificate", name)
	}
	return nil
}
