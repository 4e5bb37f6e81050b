package archive

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// emptyPayload is the SHA-256 of a request with no body.
const emptyPayload = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// s3 is a bucket, addressed by path. It looks for no credentials but those in its configuration.
type s3 struct {
	*server
	bucket string
	prefix string // empty, or ends in "/"
}

func openS3(base *url.URL, cfg Config) (backend, error) {
	region := cmp.Or(base.Query().Get("region"), "us-east-1")
	base.Scheme, base.RawQuery = strings.TrimPrefix(base.Scheme, "s3+"), ""
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(strings.TrimSuffix(base.Path, "/")+"/", "/"), "/")
	if bucket == "" {
		return nil, errors.New("the archive's URL names no bucket; write s3+https://HOST/BUCKET/PREFIX")
	}
	s, err := newServer(base, cfg)
	if err != nil || cfg.Credentials == "" {
		return s3{s, bucket, prefix}, err
	}
	s.authorize = func(req *http.Request) error {
		words, err := readWords(cfg.Credentials, 2, 3, "an access key and a secret key, and may add a session token")
		if err != nil {
			return err
		}
		keys := aws.Credentials{AccessKeyID: words[0], SecretAccessKey: words[1], SessionToken: strings.Join(words[2:], "")}
		req.Header.Set("X-Amz-Content-Sha256", emptyPayload)
		// A signer remembers keys by access key alone, and would go on using a secret that has been corrected.
		signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
		return signer.SignHTTP(req.Context(), keys, req, emptyPayload, "s3", region, time.Now())
	}
	return s3{s, bucket, prefix}, s.authorize(&http.Request{URL: s.url("."), Header: http.Header{}})
}

type s3Page struct {
	XMLName  xml.Name `xml:"ListBucketResult"`
	Contents []struct {
		Key  string
		Size int64
		ETag string
	}
	CommonPrefixes        []struct{}
	IsTruncated           bool
	NextContinuationToken string
}

func (s s3) List(ctx context.Context, name string, found func(Entry) error) error {
	folder, file, noFile := s.prefix, Entry{}, missing(name)
	if name != "." {
		folder += name + "/"
		file, _, noFile = s.head(ctx, name)
	}
	// One name can be both a file and a folder. An empty object with others under it only stands for the folder.
	if noFile == nil && file.Size > 0 {
		if err := found(file); err != nil {
			return err
		}
	}
	query, exists := url.Values{"list-type": {"2"}, "prefix": {folder}}, false
	for more := true; more; {
		page, err := s.page(ctx, name, query)
		switch {
		case errors.Is(err, errForbidden) && noFile == nil && file.Size > 0 && !exists: // naming a file needs no right to list
			return nil
		case errors.Is(err, ErrMissing) && exists:
			return vanished(name)
		case err != nil:
			return err
		case len(page.CommonPrefixes) > 0:
			return fmt.Errorf("%q %w: %s does not list the folders in it", name, ErrInvalid, s.base.Host)
		}
		for _, object := range page.Contents {
			exists = true
			if strings.HasSuffix(object.Key, "/") && object.Size == 0 { // stands for a folder
				continue
			}
			child := strings.TrimPrefix(object.Key, s.prefix)
			if cleaned, _ := Clean(child); cleaned != child || !strings.HasPrefix(object.Key, folder) {
				return fmt.Errorf("key %q %w: it is not a plain path under %q", object.Key, ErrInvalid, folder)
			}
			if err := found(Entry{Path: child, Size: object.Size, Stamp: httpStamp(object.ETag, ""), Weak: weakTag(object.ETag, object.Size)}); err != nil {
				return err
			}
		}
		more = page.IsTruncated
		if more && page.NextContinuationToken == query.Get("continuation-token") {
			return fmt.Errorf("%s cuts the listing of %q short and does not say how to go on", s.base.Host, name)
		}
		query.Set("continuation-token", page.NextContinuationToken)
	}
	switch {
	case exists && noFile != nil && !errors.Is(noFile, ErrMissing) && !errors.Is(noFile, ErrInvalid) && !errors.Is(noFile, errForbidden):
		return noFile
	case exists, file.Size > 0:
		return nil
	case noFile != nil:
		return noFile
	}
	return found(file)
}

func (s3) Adler32(context.Context, string) (*uint32, error) { return nil, nil }

func (s s3) volumes(context.Context, string, bool) ([]volume, error) { return []volume{s}, nil }

// entries knows only the root, since a bucket's folders are no more than the names of its objects.
func (s s3) entries(ctx context.Context, folder string) (map[string]bool, error) {
	if folder != "." {
		return nil, missing(folder)
	}
	page, err := s.page(ctx, folder, url.Values{"list-type": {"2"}, "prefix": {s.prefix}, "max-keys": {"2"}})
	if errors.Is(err, errForbidden) {
		return nil, errUnlisted
	}
	keys := map[string]bool{}
	for _, object := range page.Contents {
		if object.Key != s.prefix {
			keys["/"+object.Key] = true // never a name that was looked for
		}
	}
	return keys, err
}

func (s s3) page(ctx context.Context, name string, query url.Values) (page s3Page, err error) {
	u := s.base
	u.Path, u.RawPath, u.RawQuery = "/"+s.bucket, "", strings.ReplaceAll(query.Encode(), "+", "%20")
	resp, err := s.do(ctx, http.MethodGet, &u, nil, nil)
	if err != nil {
		return page, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return page, s.refusal(name, resp)
	}
	if err := decodeWhole(resp.Body, &page); err != nil {
		return page, fmt.Errorf("read the listing of %q from %s: %w", name, s.base.Host, err)
	}
	return page, nil
}
