package archive

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unicode"

	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/liveness"
)

// A server may take this long to find a file, or between two bytes of it. dCache gives itself 300 s to find a pool.
const serverPatience = 6 * time.Minute

const (
	// longSilence tells a server that has looked for a file until its own time ran out from one that is down.
	longSilence = time.Minute
	// A busy server is asked so many times, after pauses that double from firstPause unless it names one up to longestPause.
	mostTries                = 4
	firstPause, longestPause = 100 * time.Millisecond, 10 * time.Second
)

var errHungUp = errors.New("it closed the connection after a long silence, as dCache does while a file comes from tape")

// server reads files by HTTP. It asks only for HEAD and one range at a time,
// which every storage system gets right, and follows redirects afresh each time.
type server struct {
	base      url.URL
	access    *remote.Client
	client    *http.Client
	authorize func(*http.Request) error
	spares    *spares
	xrootd    *atomic.Bool // it has been seen to be XRootD
}

func (s *server) String() string { return s.base.Host }

func newServer(base *url.URL, cfg Config) (*server, error) {
	access, err := cfg.Open(base)
	if err != nil {
		return nil, err
	}
	client := &http.Client{Transport: keepPath{access}, CheckRedirect: remote.CheckRedirect}
	return &server{base: *base, access: access, client: client, authorize: func(*http.Request) error { return nil }, spares: newSpares(), xrootd: new(atomic.Bool)}, nil
}

func (s *server) url(name string) *url.URL { return remote.Below(s.base, name) }

func (s *server) do(ctx context.Context, method string, u *url.URL, header http.Header, content io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, u.String(), content)
	if err != nil {
		return nil, err
	}
	if header != nil {
		req.Header = header
	}
	if err := s.authorize(req); err != nil {
		return nil, fmt.Errorf("read the archive's credentials: %w", err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := liveness.Watch(cancel, liveness.Limit{After: serverPatience, Err: liveness.ErrSilent})
	context.AfterFunc(ctx, watchdog.Stop)
	began := time.Now()
	resp, err := s.client.Do(req.WithContext(ctx))
	// Its URL may be a redirect's, with a secret in it.
	if urlErr := new(url.Error); errors.As(err, &urlErr) {
		err = urlErr.Err
	}
	if err != nil {
		if ctx.Err() == nil && time.Since(began) > longSilence && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)) {
			err = errHungUp
		}
		cancel(nil)
		return nil, fmt.Errorf("%s: %w", s.base.Host, err)
	}
	watchdog.Pause()
	s.spares.heard(began)
	body := resp.Body
	resp.Body = readCloser{watchdog.Reader(body), closerFunc(func() error { defer cancel(nil); return body.Close() })}
	if remote.IsXRootD(resp) {
		s.xrootd.Store(true)
	}
	if s.xrootd.Load() && strings.Contains(u.Path, "?") {
		_ = resp.Body.Close()
		return nil, questionMark(u.Path)
	}
	return resp, nil
}

// ask is do for a request that may be repeated. One refusal by a busy server would otherwise undo a whole listing.
func (s *server) ask(ctx context.Context, method string, u *url.URL, header http.Header, content string) (*http.Response, error) {
	for try := 1; ; try++ {
		resp, err := s.spares.insist(ctx, func(ctx context.Context) (*http.Response, error) {
			return s.do(ctx, method, u, header.Clone(), strings.NewReader(content))
		})
		if errors.Is(err, errHungUp) && try < mostTries {
			continue
		} else if err != nil || !busy(resp) || try == mostTries {
			return resp, err
		}
		pause := firstPause<<(try-1) + rand.N(firstPause)
		if seconds, err := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16); err == nil {
			pause = max(pause, time.Duration(seconds)*time.Second)
		}
		if pause > longestPause {
			return resp, nil
		}
		if _ = resp.Body.Close(); !sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}

func busy(resp *http.Response) bool {
	switch resp.StatusCode {
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return resp.StatusCode == http.StatusInternalServerError && !remote.IsXRootD(resp) // which says that of faults that last
}

// keepPath mends the redirects of XRootD 5, which escape nothing, so that "a%20b" would lead to "a b" and "a\t" to "a".
type keepPath struct{ http.RoundTripper }

func (k keepPath) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := k.RoundTripper.RoundTrip(req)
	if err != nil || !remote.IsXRootD(resp) || !strings.ContainsFunc(req.URL.Path, func(r rune) bool { return r == '%' || unicode.IsControl(r) }) {
		return resp, err
	}
	target, query, _ := strings.Cut(resp.Header.Get("Location"), "?")
	if parts := strings.SplitN(target, "/", 4); len(parts) == 4 {
		resp.Header.Set("Location", strings.TrimSuffix(parts[0]+"//"+parts[2]+req.URL.EscapedPath()+"?"+query, "?"))
	}
	return resp, nil
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

func questionMark(name string) error {
	return fmt.Errorf("%q %w: %w; rename it", name, ErrInvalid, errQuestionMark)
}

var errQuestionMark = errors.New(`XRootD ends a path at "?", and would serve another file`)

// refusal takes only "not found" as final. An expired token, say, is the operator's to mend while jobs wait.
func (s *server) refusal(name string, resp *http.Response) error {
	if resp.StatusCode == http.StatusNotFound || resp.StatusCode == http.StatusGone {
		return missing(name)
	}
	if resp.StatusCode == http.StatusForbidden {
		var s3 struct{ Code string }
		if xml.NewDecoder(io.LimitReader(resp.Body, 16<<10)).Decode(&s3) == nil && s3.Code == "InvalidObjectState" {
			return fmt.Errorf("%q is in an archival storage class at %s: jobs wait until it is restored there", name, s.base.Host)
		}
		return fmt.Errorf("%s answers %w for %q", s.base.Host, errForbidden, name)
	}
	return fmt.Errorf("%s answers %q for %q", s.base.Host, resp.Status, name)
}

var errForbidden = errors.New(`"403 Forbidden"`)

func (s *server) head(ctx context.Context, name string, suspect bool) (_ Entry, contentType string, _ error) {
	resp, err := s.ask(ctx, http.MethodHead, s.url(name), nil, "")
	if err != nil {
		return Entry{}, "", err
	}
	defer resp.Body.Close()
	if err := s.checkNotPage(ctx, name, resp, suspect); err != nil {
		return Entry{}, "", err
	}
	contentType = resp.Header.Get("Content-Type")
	switch {
	case resp.StatusCode != http.StatusOK:
		return Entry{}, "", s.refusal(name, resp)
	case strings.HasSuffix(resp.Request.URL.Path, "/"), strings.HasSuffix(contentType, "-directory"):
		return Entry{}, "", fmt.Errorf("%q %w: it is a folder, which this server cannot list; name its files instead", name, ErrInvalid)
	case resp.ContentLength < 0:
		return Entry{}, "", fmt.Errorf("%q %w: %s does not give its size", name, ErrInvalid, s.base.Host)
	}
	etag, modified := resp.Header.Get("ETag"), resp.Header.Get("Last-Modified")
	return Entry{Path: name, Size: resp.ContentLength, Stamp: httpStamp(etag, modified), Weak: weakTag(etag, resp.ContentLength)}, contentType, nil
}

// weakTag reports whether an ETag is absent, is marked as weak, or is the size and the date in hexadecimal,
// as those of nginx, Apache and Go's WebDAV are.
func weakTag(etag string, size int64) bool {
	etag, digits := strings.Trim(etag, "\" \t\r\n"), strconv.FormatInt(size, 16)
	const dateDigits = 16 // in nanoseconds
	return etag == "" || strings.HasPrefix(etag, "W/") || strings.HasPrefix(etag, digits+"-") || strings.Contains(etag, "-"+digits+"-") ||
		strings.HasSuffix(etag, digits) && len(etag) <= dateDigits+len("-")+len(digits)
}

// httpStamp prefers the ETag, since an S3 listing gives the time in another form than HEAD does.
func httpStamp(etag, modified string) uint64 {
	return stamp(cmp.Or(strings.Trim(etag, "\" \t\r\n"), strings.TrimSpace(modified)))
}

func (s *server) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, int64, error) {
	resp, size, err := s.get(ctx, name, offset, length) //nolint:bodyclose // the transfer does
	if err != nil {
		return nil, 0, err
	}
	return &transfer{ctx: ctx, server: s, name: name, size: size, version: versionOf(resp), from: offset, at: offset, end: min(offset+length, size), body: resp.Body}, size, nil
}

// ErrWholeOnly says that a server offers all of a file when it is asked for a part.
var ErrWholeOnly = errors.New("ignores the range")

// get returns an answer that begins at offset and may end anywhere, and the file's size.
func (s *server) get(ctx context.Context, name string, offset, length int64) (*http.Response, int64, error) {
	nothing := func() (*http.Response, int64, error) {
		file, _, err := s.head(ctx, name, false)
		return &http.Response{Body: http.NoBody}, file.Size, err
	}
	if length == 0 {
		return nothing()
	}
	resp, err := s.ask(ctx, http.MethodGet, s.url(name), http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)}}, "")
	if err != nil {
		return nil, 0, err
	}
	var first, last, size int64
	switch given := resp.Header.Get("Content-Range"); resp.StatusCode {
	case http.StatusPartialContent:
		if _, err = fmt.Sscanf(given, "bytes %d-%d/%d", &first, &last, &size); err != nil || first != offset {
			err = fmt.Errorf("%s answers a request for %q from byte %d with the range %q", s.base.Host, name, offset, given)
		}
	case http.StatusOK: // the whole file
		size = resp.ContentLength
		if size < 0 || offset > 0 && size > 0 {
			err = fmt.Errorf("%s %w in a request for %q", s.base.Host, ErrWholeOnly, name)
		}
	case http.StatusRequestedRangeNotSatisfiable:
		_ = resp.Body.Close()
		return nothing()
	default:
		err = s.refusal(name, resp)
	}
	if err = cmp.Or(s.checkNotPage(ctx, name, resp, resp.StatusCode == http.StatusOK && size != offset+length), err); err != nil {
		_ = resp.Body.Close()
		return nil, 0, err
	}
	if resp.StatusCode == http.StatusPartialContent && last >= first {
		resp.Body = readCloser{io.LimitReader(resp.Body, last+1-first), resp.Body}
	}
	return resp, size, nil
}
