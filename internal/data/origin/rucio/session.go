// Package rucio asks a Rucio server which files a dataset or container has, and where one storage element keeps them.
// It only reads.
package rucio

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/syntax/textfile"
)

// patience is how long Rucio may send nothing. It resolves a whole container before its first byte.
const patience = 5 * time.Minute

type settings struct {
	URL     string `yaml:"url"`
	AuthURL string `yaml:"auth_url"`
	Account string `yaml:"account"`
	VO      string `yaml:"vo"`
	RSE     string `yaml:"rse"`
	Prefix  string `yaml:"prefix"`

	Credentials string `yaml:"credentials"`
	OAuth       string `yaml:"oauth"`
	Cert        string `yaml:"cert"`
	CA          string `yaml:"ca"`
}

// A Catalogue is one Rucio server, as seen from one storage element.
type Catalogue struct {
	settings
	access *remote.Client
}

// A Refusal is an error that asking again would not change.
type Refusal struct{ error }

func refuse(format string, args ...any) error { return Refusal{fmt.Errorf(format, args...)} }

// Open reads the settings in a file, and takes those that it lacks from the archive's. It needs no server to be up.
func Open(file string, of archive.Config) (*Catalogue, error) {
	c := &Catalogue{}
	if err := textfile.ReadYAML(file, &c.settings); err != nil {
		return nil, err
	}
	if u, err := url.Parse(of.Location); err == nil && of.Remote() {
		c.Prefix = cmp.Or(c.Prefix, u.Path, "/")
	}
	if c.Credentials+c.OAuth == "" {
		c.Cert = cmp.Or(c.Cert, of.Cert)
	}
	c.AuthURL = cmp.Or(c.AuthURL, c.URL)
	base, err := url.Parse(c.URL)
	switch {
	case err != nil || base.Scheme != "https" || base.Host == "":
		return nil, textfile.BadKey(file, "url", "must start with https://")
	case !strings.HasPrefix(c.AuthURL, "https://"):
		return nil, textfile.BadKey(file, "auth_url", "must start with https://")
	case c.RSE == "":
		return nil, textfile.BadKey(file, "rse", "must name the storage element that this archive is")
	case !path.IsAbs(c.Prefix):
		return nil, textfile.BadKey(file, "prefix", "must be the part of a replica's path that leads to the archive's root, such as /pnfs/site/rucio")
	case c.Credentials+c.OAuth+c.Cert == "":
		err = errors.New("one of cert, oauth and credentials is needed to log in")
	default:
		c.access, err = remote.Access{Credentials: c.Credentials, OAuth: c.OAuth, Cert: c.Cert, CA: cmp.Or(c.CA, of.CA), Dial: of.Dial}.Open(base)
	}
	if err == nil && c.Credentials != "" {
		_, err = c.access.Token(context.Background())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	c.Prefix = strings.TrimSuffix(path.Clean(c.Prefix), "/") + "/"
	return c, nil
}

// A session serves one request, which is rare enough to log in for.
type session struct {
	*Catalogue
	token string
}

func (c *Catalogue) login(ctx context.Context) (s session, err error) {
	s.Catalogue = c
	if c.access.HasToken() {
		s.token, err = c.access.Token(ctx)
		return s, err
	}
	err = s.do(ctx, strings.TrimSuffix(c.AuthURL, "/")+"/auth/x509_proxy", nil, func(resp *http.Response, _ io.Reader) error {
		if s.token = resp.Header.Get("X-Rucio-Auth-Token"); s.token == "" {
			return refuse("it gives no token for the certificate: check auth_url")
		}
		return nil
	})
	return s, err
}

// do posts a question, or with none gets the URL. It follows no redirect, which would take the token along.
func (s session) do(ctx context.Context, url string, question []byte, read func(*http.Response, io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := liveness.Watch(cancel, liveness.Limit{After: patience, Err: liveness.ErrSilent})
	defer watchdog.Stop()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, bytes.NewReader(question))
	if err != nil {
		return err
	}
	if question != nil {
		req.Method = http.MethodPost
		req.Header.Set("Content-Type", "application/json")
	}
	for name, value := range map[string]string{"Accept": "*/*", "X-Rucio-Account": s.Account, "X-Rucio-VO": s.VO, "X-Rucio-Auth-Token": s.token} {
		if value != "" {
			req.Header.Set(name, value)
		}
	}
	resp, err := s.access.RoundTrip(req)
	if err == nil {
		defer resp.Body.Close()
		if err = checkStatus(resp); err == nil {
			err = read(resp, watchdog.Reader(resp.Body))
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", req.URL.Host, err)
	}
	return nil
}

func checkStatus(resp *http.Response) error {
	if resp.StatusCode == http.StatusOK {
		return nil
	}
	err := fmt.Errorf("it answers %.300q", strings.TrimSpace(resp.Status+" "+resp.Header.Get("ExceptionMessage")))
	if resp.StatusCode < http.StatusInternalServerError && resp.StatusCode != http.StatusTooManyRequests {
		return Refusal{err}
	}
	return err
}

// each calls fn with every JSON value in an answer.
func each[T any](ctx context.Context, s session, resource string, question []byte, fn func(T) error) error {
	return s.do(ctx, strings.TrimSuffix(s.URL, "/")+resource, question, func(_ *http.Response, body io.Reader) error {
		for stream := json.NewDecoder(body); ; {
			var value T
			if err := stream.Decode(&value); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			} else if err := fn(value); err != nil {
				return err
			}
		}
	})
}
