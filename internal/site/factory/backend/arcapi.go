package backend

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"example.org/tess/internal/syntax/textfile"
)

// arcAPI calls an element's jobs. It speaks XML, since in ARC 6's JSON a list of one is no list.
type arcAPI struct {
	client *http.Client
	base   string
	token  func() (string, error) // nil with a certificate
}

func newARCAPI(cfg ARCConfig) (*arcAPI, error) {
	secure := new(tls.Config)
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: secure, MaxIdleConnsPerHost: 8, IdleConnTimeout: 10 * time.Second}
	a := &arcAPI{client: &http.Client{Transport: transport}, base: cfg.CE}
	if !strings.Contains(a.base, "://") {
		a.base = "https://" + a.base + "/arex"
	}
	a.base = strings.TrimSuffix(a.base, "/") + "/rest/1.0/jobs"
	switch {
	case cfg.CertificateFile != "":
		secure.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(cfg.CertificateFile, cfg.CertificateFile)
			return &pair, err
		}
	case cfg.OAuth != nil:
		secret, err := readWord(cfg.OAuth.SecretFile)
		if err != nil {
			return nil, err
		}
		a.token = cfg.OAuth.tokens(secret, transport)
	default:
		a.token = func() (string, error) { return readWord(cfg.TokenFile) }
	}
	var err error
	secure.RootCAs, err = authorities(cfg.CA)
	return a, err
}

func readWord(path string) (string, error) {
	text, err := textfile.Read(path)
	return strings.TrimSpace(string(text)), err
}

// tokens gives one that is good, and gets another shortly before it expires.
func (c *ARCClient) tokens(secret string, transport http.RoundTripper) func() (string, error) {
	cfg := clientcredentials.Config{TokenURL: c.TokenURL, ClientID: c.ClientID, ClientSecret: secret, Scopes: c.Scopes}
	if len(c.Scopes) == 0 {
		cfg.Scopes = []string{"compute.create", "compute.read", "compute.modify", "compute.cancel"}
	}
	if c.Audience != "" {
		cfg.EndpointParams = url.Values{"audience": {c.Audience}}
	}
	source := cfg.TokenSource(context.WithValue(context.Background(), oauth2.HTTPClient, &http.Client{Transport: transport, Timeout: 20 * time.Second}))
	return func() (string, error) {
		token, err := source.Token()
		if err != nil {
			return "", fmt.Errorf("get a token for ARC: %w", err)
		}
		return token.AccessToken, nil
	}
}

// authorities adds those of a file, or of a folder's files, to the machine's, which an OAuth provider may need.
func authorities(path string) (*x509.CertPool, error) {
	pool, err := x509.SystemCertPool()
	if path == "" || err != nil {
		return pool, err
	}
	files, found := []string{path}, false
	if entries, err := os.ReadDir(path); err == nil {
		for _, entry := range entries {
			files = append(files, filepath.Join(path, entry.Name()))
		}
	}
	for _, file := range files {
		text, _ := os.ReadFile(file) // such a folder has other things too
		found = pool.AppendCertsFromPEM(text) || found
	}
	if !found {
		return nil, fmt.Errorf("%s has no certificate in PEM", path)
	}
	return pool, nil
}

// An arcError is an element's answer.
type arcError struct {
	status int
	text   string
}

func (e *arcError) Error() string { return fmt.Sprintf("ARC answers %.500s", e.text) }

// Is tells the answers after which nothing can have been made.
func (e *arcError) Is(target error) bool {
	if e.status == http.StatusTooManyRequests {
		return target == ErrThrottled
	}
	return target == ErrRefused && e.status/100 == 4 && e.status != http.StatusRequestTimeout
}

func unlessGone(err error) error {
	if answer, ok := errors.AsType[*arcError](err); ok && answer.status == http.StatusNotFound {
		return nil
	}
	return err
}

func jobPath(id, rest string) string { return "/" + url.PathEscape(id) + "/" + rest }

// longestAnswer holds the ids of about a million jobs.
const longestAnswer = 64 << 20

func (a *arcAPI) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, a.base+path, bytes.NewReader(body))
	if err == nil && a.token != nil {
		var token string
		token, err = a.token()
		req.Header.Set("Authorization", "Bearer "+token)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	req.Header.Set("Accept", "application/xml")
	req.Header.Set("Content-Type", "application/xml")
	resp, err := a.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		return nil, &arcError{resp.StatusCode, resp.Status} // it gives its reason there
	}
	return io.ReadAll(io.LimitReader(resp.Body, longestAnswer))
}

// An arcJob is what any answer says of one job.
type arcJob struct {
	ID     string   `xml:"id"`
	Status int      `xml:"status-code,omitempty"`
	Reason string   `xml:"reason,omitempty"`
	Name   string   `xml:"info_document>ComputingActivity>Name"`
	States []string `xml:"info_document>ComputingActivity>State"`
}

func (a *arcAPI) jobs(ctx context.Context, method, query string, body []byte) ([]arcJob, error) {
	text, err := a.call(ctx, method, query, body)
	if err != nil {
		return nil, err
	}
	var answer struct {
		XMLName xml.Name `xml:"jobs"`
		Jobs    []arcJob `xml:"job"`
	}
	if err := xml.Unmarshal(text, &answer); err != nil {
		return nil, fmt.Errorf("read ARC's answer: %w", err)
	}
	return answer.Jobs, nil
}

// each has an answer for every id, or an error. An element reads only a megabyte of a request, and says nothing of the rest.
func (a *arcAPI) each(ctx context.Context, action string, ids []string) (all []arcJob, err error) {
	for part := range slices.Chunk(ids, 500) {
		body := bytes.NewBufferString("<jobs>")
		for _, id := range part {
			body.WriteString("<job><id>")
			_ = xml.EscapeText(body, []byte(id)) // a buffer takes all
			body.WriteString("</id></job>")
		}
		body.WriteString("</jobs>")
		answers, err := a.jobs(ctx, http.MethodPost, "?action="+action, body.Bytes())
		if err != nil || len(answers) != len(part) {
			return nil, cmp.Or(err, fmt.Errorf("ARC answers for %d of %d jobs", len(answers), len(part)))
		}
		all = append(all, answers...)
	}
	return all, nil
}
