package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// An answer that ends early is continued from where it ended, but two answers are joined only on proof that they are of one version of
// the file. The proof is a version that both state, or a checksum that the caller holds. A second reading is none, since it may mix alike.

type verifiedKey struct{}

// Verified marks readings whose bytes are used only if they have a checksum that is already known.
func Verified(ctx context.Context) context.Context {
	return context.WithValue(ctx, verifiedKey{}, true)
}

// A transfer reads bytes [from, end) of a file, from as many answers as that takes.
type transfer struct {
	ctx     context.Context
	server  *server
	name    string
	size    int64
	version string // of body

	from, at, end int64

	body io.ReadCloser
	// short says that the last answer promised less than was asked for, as RFC 9110 allows, and gave all that.
	short bool
	// broken is why body is of no more use, and fruitless how many tries in a row have brought nothing.
	broken    error
	fruitless int
}

var (
	errChanged   = errors.New("changed while it was read, or its servers have different versions")
	errNoVersion = errors.New("the archive states no version (a strong ETag or a date) and no checksum is known, so another answer cannot be joined to it")
)

// versionOf is empty unless an answer has what RFC 9110 calls a strong validator.
func versionOf(resp *http.Response) string {
	etag, modified := resp.Header.Get("ETag"), resp.Header.Get("Last-Modified")
	written, errWritten := http.ParseTime(modified)
	sent, errSent := http.ParseTime(resp.Header.Get("Date"))
	strongTag := strings.Trim(etag, `"`) != "" && !strings.HasPrefix(etag, "W/")
	strongDate := errWritten == nil && errSent == nil && sent.Sub(written) >= time.Second
	if !strongTag && !strongDate {
		return ""
	}
	return etag + " " + modified
}

// needsVersion reports whether the next answer must state the version of the bytes that have been given.
func (t *transfer) needsVersion() bool { return t.at > t.from && t.ctx.Value(verifiedKey{}) == nil }

func (t *transfer) adopt(resp *http.Response) { t.body, t.version = resp.Body, versionOf(resp) }

func (t *transfer) Read(p []byte) (int, error) {
	for t.at < t.end && len(p) > 0 {
		if t.broken != nil {
			if err := t.resume(); err != nil {
				return 0, err
			}
		}
		body := t.body
		end := t.server.spares.beside(t.ctx, t.rest, func() { _ = body.Close() }) //nolint:bodyclose // it becomes t.body
		n, err := body.Read(p[:min(int64(len(p)), t.end-t.at)])
		if spare := end(); spare != nil { //nolint:bodyclose // likewise
			t.adopt(spare)
			continue
		}
		if t.at, t.broken, t.short = t.at+int64(n), err, errors.Is(err, io.EOF); n > 0 {
			t.fruitless = 0
			return n, nil
		}
	}
	if t.at < t.end {
		return 0, nil
	}
	return 0, io.EOF
}

// resume replaces a body that has ended.
func (t *transfer) resume() error {
	_ = t.body.Close()
	ended := t.broken
	for t.fruitless < mostTries {
		if errors.Is(t.broken, errChanged) || errors.Is(t.broken, errNoVersion) || errors.Is(t.broken, ErrWholeOnly) {
			return fmt.Errorf("an answer ended at byte %d (%s): %w", t.at, ended.Error(), t.broken)
		}
		if atOnce := t.short && t.fruitless == 0; !atOnce && !sleep(t.ctx, firstPause<<t.fruitless) {
			break
		}
		t.fruitless++
		resp, err := t.rest(t.ctx) //nolint:bodyclose // it becomes t.body
		if t.broken = err; err == nil {
			t.adopt(resp)
			return nil
		}
	}
	if errors.Is(t.broken, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return t.broken
}

// rest returns an answer for what remains, once its first byte has come.
func (t *transfer) rest(ctx context.Context) (*http.Response, error) {
	if t.needsVersion() && t.version == "" {
		return nil, errNoVersion
	}
	resp, size, err := t.server.get(ctx, t.name, t.at, t.end-t.at)
	if errors.Is(err, ErrMissing) { // which is for a new Read to prove
		err = fmt.Errorf("%q %w", t.name, errChanged)
	}
	if err != nil {
		return nil, err
	}
	first := make([]byte, 1)
	if size != t.size || t.needsVersion() && versionOf(resp) != t.version {
		err = fmt.Errorf("%q %w", t.name, errChanged)
	} else if _, err = io.ReadFull(resp.Body, first); err == nil {
		resp.Body = readCloser{io.MultiReader(bytes.NewReader(first), resp.Body), resp.Body}
		return resp, nil
	}
	_ = resp.Body.Close()
	return nil, err
}

func (t *transfer) Close() error { return t.body.Close() }
