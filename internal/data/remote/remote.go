// Package remote is how tess reaches storage servers that are not its own, whether to read an archive or to deliver outputs.
// It looks for no credentials but those in the files that it is given, which can be renewed in place.
package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"example.org/tess/internal/syntax/textfile"
)

// Dial makes connections.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// CheckRedirect is for http.Client.
func CheckRedirect(req *http.Request, via []*http.Request) error {
	// Go would repeat a redirected PROPFIND as a GET.
	if len(via) >= 10 || req.Method != via[0].Method {
		return http.ErrUseLastResponse
	}
	if token := via[0].Header.Get("Authorization"); strings.HasPrefix(token, "Bearer ") && leadsToDataServer(req, via) {
		req.Header.Set("Authorization", token)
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

// leadsToDataServer reports whether the server that was trusted with a token has named another for the same file, safely,
// and has given the URL no credential of its own: an object store refuses a request that has two.
func leadsToDataServer(req *http.Request, via []*http.Request) bool {
	inClear := func(hop *http.Request) bool { return hop.URL.Scheme != "https" }
	return !inClear(req) && !slices.ContainsFunc(via, inClear) && path.Base(req.URL.Path) == path.Base(via[0].URL.Path) && !signed.MatchString(req.URL.RawQuery)
}

var signed = regexp.MustCompile(`(?i)(^|&)(authz|sig|([a-z-]+-)?signature)=`)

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
