// Package remote is how tess reaches storage servers that are not its own, whether to read an archive or to deliver outputs.
// It looks for no credentials but those in the file that it is given, which it reads for each request so that it can be renewed.
package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"example.org/tess/internal/syntax/textfile"
)

// Dial makes connections.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// NewTransport trusts the PEM certificates in the file ca, or with none the system's. A nil dial dials directly.
func NewTransport(ca string, dial Dial) (*http.Transport, error) {
	transport := &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute, DisableCompression: true, TLSClientConfig: &tls.Config{}}
	if dial == nil {
		transport.DialContext = new(net.Dialer).DialContext
	}
	if ca != "" {
		pem, err := os.ReadFile(ca)
		if err != nil {
			return nil, fmt.Errorf("read the server's certificates: %w", err)
		}
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", ca)
		}
	}
	return transport, nil
}

// CheckRedirect is for http.Client.
func CheckRedirect(req *http.Request, via []*http.Request) error {
	// Go would repeat a redirected PROPFIND as a GET.
	if len(via) >= 10 || req.Method != via[0].Method {
		return http.ErrUseLastResponse
	}
	if via[0].URL.Scheme != "https" || req.URL.Scheme == "https" {
		return nil
	}
	// Go keeps credentials from other hosts, but not from the same one in the clear. XRootD can put them in the URL.
	target, _ := url.PathUnescape(req.URL.String())
	for _, header := range []string{"Authorization", "X-Amz-Security-Token"} {
		req.Header.Del(header)
		if secret := strings.TrimPrefix(via[0].Header.Get(header), "Bearer "); secret != "" && strings.Contains(target+req.URL.RawQuery, secret) {
			return errors.New("it redirects to plain HTTP with the token in the URL")
		}
	}
	return nil
}

// Below is the URL of a name under base. It escapes all but unreserved characters: S3 signs that form, and some servers read "+" as a space.
func Below(base url.URL, name string) *url.URL {
	base.Path = strings.TrimSuffix(base.Path, "/") + "/"
	if path.Clean(name) != "." {
		base.Path += name
	}
	base.RawPath = strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(base.Path))
	return &base
}

// IsXRootD reports whether XRootD gave an answer.
func IsXRootD(resp *http.Response) bool {
	return strings.HasPrefix(strings.ToLower(resp.Header.Get("Server")), "xrootd")
}

// Adler32 is the checksum in an answer to "Want-Digest: adler32", as of RFC 3230, or nil.
func Adler32(resp *http.Response) *uint32 {
	for digest := range strings.SplitSeq(strings.ToLower(resp.Header.Get("Digest")), ",") {
		digits, named := strings.CutPrefix(strings.TrimSpace(digest), "adler32=")
		if sum, err := strconv.ParseUint(digits, 16, 32); named && err == nil && resp.StatusCode == http.StatusOK {
			return new(uint32(sum))
		}
	}
	return nil
}

// Token reads a bearer token from a file. With no file there is none.
func Token(file string) (string, error) {
	if file == "" {
		return "", nil
	}
	words, err := readWords(file, 1, 1, "one bearer token")
	return strings.Join(words, ""), err
}

// SetToken puts the token in a file on a request.
func SetToken(req *http.Request, file string) error {
	token, err := Token(file)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	return err
}

// A Bucket is what an s3+http or s3+https URL names. It is addressed by path.
type Bucket struct {
	Base         url.URL // of the prefix, by plain HTTP or HTTPS
	Name, Region string
	Prefix       string // empty, or ends in "/"
}

// ParseBucket reads such a URL.
func ParseBucket(u url.URL) (Bucket, error) {
	b := Bucket{Base: u, Region: cmp.Or(u.Query().Get("region"), "us-east-1")}
	b.Base.Scheme, b.Base.RawQuery = strings.TrimPrefix(u.Scheme, "s3+"), ""
	b.Name, b.Prefix, _ = strings.Cut(strings.TrimPrefix(strings.TrimSuffix(u.Path, "/")+"/", "/"), "/")
	if b.Name == "" {
		return b, errors.New("the URL names no bucket; write s3+https://HOST/BUCKET/PREFIX")
	}
	return b, nil
}

// Query is the URL of a question about the whole bucket.
func (b Bucket) Query(query url.Values) *url.URL {
	u := b.Base
	u.Path, u.RawPath, u.RawQuery = "/"+b.Name, "", strings.ReplaceAll(query.Encode(), "+", "%20")
	return &u
}

// Sign signs a request, but not its body, with the keys in a file, if there is one.
func (b Bucket) Sign(req *http.Request, file string) error {
	if file == "" {
		return nil
	}
	words, err := readWords(file, 2, 3, "an access key and a secret key, and may add a session token")
	if err != nil {
		return err
	}
	payload := "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855" // the SHA-256 of nothing
	if req.ContentLength > 0 {
		payload = "UNSIGNED-PAYLOAD"
	}
	keys := aws.Credentials{AccessKeyID: words[0], SecretAccessKey: words[1], SessionToken: strings.Join(words[2:], "")}
	req.Header.Set("X-Amz-Content-Sha256", payload)
	// A signer remembers keys by access key alone, and would go on using a secret that has been corrected.
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	return signer.SignHTTP(req.Context(), keys, req, payload, "s3", b.Region, time.Now())
}

func readWords(file string, least, most int, what string) ([]string, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	words := strings.Fields(string(text))
	if len(words) < least || len(words) > most {
		return nil, fmt.Errorf("%s must hold %s", file, what)
	}
	return words, nil
}
