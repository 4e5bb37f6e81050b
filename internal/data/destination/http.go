package destination

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"strings"

	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/liveness"
)

func forUploads(transport *http.Transport) {
	transport.WriteBufferSize, transport.ExpectContinueTimeout = 256<<10, continuePatience
}

func newClient(access *remote.Client) *http.Client {
	return &http.Client{Transport: keepMethod{access}, CheckRedirect: remote.CheckRedirect}
}

// keepMethod has a request repeated as it was where a cluster's manager sends it. After a 302, Go would make a GET of it.
type keepMethod struct{ http.RoundTripper }

func (k keepMethod) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := k.RoundTripper.RoundTrip(req)
	if err == nil && (resp.StatusCode == http.StatusFound || resp.StatusCode == http.StatusMovedPermanently) {
		resp.StatusCode = http.StatusTemporaryRedirect
	}
	return resp, err
}

// A server is what WebDAV and S3 have in common.
type server struct {
	client    *http.Client
	base      url.URL
	authorize func(*http.Request) error
	answered  func(*http.Response)
}

type request struct {
	method string
	url    *url.URL
	header http.Header
	close  bool
	size   int64
	body   func() (io.ReadCloser, error)
}

// telling has moved called as the body is sent. One that lies in memory may take far longer to send than it took to read.
func (r request) telling(moved func()) request {
	open := r.body
	r.body = func() (io.ReadCloser, error) {
		body, err := open()
		return readCloser{io.TeeReader(body, liveness.Progress(moved)), body}, err
	}
	return r
}

// A refusal is an answer that is no success.
type refusal struct {
	code int
	text string
}

func (r refusal) Error() string { return r.text }

func (r refusal) Is(target error) bool {
	return target == fs.ErrNotExist && r.code == http.StatusNotFound || target == fs.ErrExist && r.code == http.StatusPreconditionFailed
}

func status(err error) int {
	r, _ := errors.AsType[refusal](err)
	return r.code
}

func (s server) url(name string) *url.URL { return remote.Below(s.base, name) }

// open returns a successful answer, whose body the caller must close.
func (s server) open(ctx context.Context, r request) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, r.method, r.url.String(), nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(req.Header, r.header)
	req.ContentLength, req.Close = r.size, r.close
	if err := s.authorize(req); err != nil {
		return nil, fmt.Errorf("read the destination's credentials: %s", err.Error()) // not to be taken for a missing output
	}
	req.Header["Idempotency-Key"] = nil // is not sent, and lets Go repeat the request if a kept connection has been closed
	if r.size > 0 {
		req.GetBody = r.body
		if req.Body, err = r.body(); err != nil {
			return nil, err
		}
	}
	resp, err := s.client.Do(req)
	if urlErr, ok := errors.AsType[*url.Error](err); ok { // its URL may be a redirect's, with a secret in it
		return nil, fmt.Errorf("%s: %w", s.base.Host, urlErr.Err)
	}
	s.answered(resp)
	if resp.StatusCode/100 == 2 {
		return resp, nil
	}
	defer resp.Body.Close()
	_, _ = io.CopyN(io.Discard, resp.Body, 4<<10) // keeps the connection. Users see the error, and the text may repeat a credential.
	return nil, refusal{resp.StatusCode, fmt.Sprintf("%s answers %q to %s %s", s.base.Host, strings.TrimSpace(resp.Status), r.method, r.url.Path)}
}

const longestAnswer = 16 << 20

// call is open for a short answer. The response's body has been read and closed.
func (s server) call(ctx context.Context, r request) (answer, error) {
	resp, err := s.open(ctx, r)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(io.LimitReader(resp.Body, longestAnswer))
	return answer{resp, text}, err
}

type answer struct {
	*http.Response
	text []byte
}

func (s server) read(ctx context.Context, name string, offset int64, _ bool) (io.ReadCloser, int64, error) {
	r, want := request{method: http.MethodGet, url: s.url(name)}, http.StatusOK
	if offset > 0 {
		r.header, want = http.Header{"Range": {fmt.Sprintf("bytes=%d-", offset)}}, http.StatusPartialContent
	}
	resp, err := s.open(ctx, r)
	if err != nil {
		return nil, 0, err
	}
	if resp.StatusCode != want || resp.ContentLength < 0 {
		return nil, 0, errors.Join(fmt.Errorf("%s ignores the range, or gives no size, for %q", s.base.Host, name), resp.Body.Close())
	}
	return resp.Body, resp.ContentLength, nil
}

// flush has nothing to do: a server's answer is all the promise that it gives.
func (server) flush([]string) error { return nil }

func (s server) confirm(ctx context.Context, w write) error {
	found, err := s.call(ctx, request{method: http.MethodHead, url: s.url(w.name)})
	if err == nil && found.ContentLength != w.Size {
		return w.spoilt()
	}
	return err
}
