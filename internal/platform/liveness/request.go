package liveness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// Request is a call to a grid server over HTTPS.
type Request struct {
	Method, Address string
	Name            string // if set, an answer from any other server is an error
	Path            string // with its query
	Token           string
	Body            io.ReadCloser
	Size            int64 // of Body
	From            int64 // the first byte wanted of the answer
}

// Refusal is a server's answer that is not a success.
type Refusal struct {
	Status  int
	Message string
}

func (r *Refusal) Error() string { return r.Message }

// Status is the status of the Refusal in err, or 0.
func Status(err error) int {
	var r *Refusal
	if errors.As(err, &r) {
		return r.Status
	}
	return 0
}

// Call sends the request with Do and returns the body of a successful answer.
func (c *Client) Call(ctx context.Context, r Request, patience time.Duration) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, r.Method, "https://"+r.Address+r.Path, r.Body)
	if err != nil {
		return nil, err
	}
	req.ContentLength = r.Size
	req.Header.Set("Authorization", "Bearer "+r.Token)
	want := http.StatusOK
	if r.From > 0 {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-", r.From))
		want = http.StatusPartialContent
	}
	resp, err := c.Do(req, patience)
	if err != nil {
		return nil, err
	}
	if err := CheckName(resp, r.Name); err != nil {
		return nil, errors.Join(err, resp.Body.Close())
	}
	if resp.StatusCode == want {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(resp.Body, 2048)) // the status alone will do
	return nil, &Refusal{resp.StatusCode, cmp.Or(strings.TrimSpace(string(message)), resp.Status)}
}

// CheckName returns an error if a name is given and the answer came from another server.
// An address can pass to another before the directory says so, and that one's "not here" says nothing of the first.
func CheckName(resp *http.Response, name string) error {
	if name == "" || resp.TLS == nil {
		return nil
	}
	if got := resp.TLS.PeerCertificates[0].Subject.CommonName; got != name {
		return fmt.Errorf("the server at its address is %s", got)
	}
	return nil
}

// Fetch is Call for a short answer, which it reads whole.
func (c *Client) Fetch(ctx context.Context, r Request, patience time.Duration) ([]byte, error) {
	body, err := c.Call(ctx, r, patience)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, 1<<20))
}
