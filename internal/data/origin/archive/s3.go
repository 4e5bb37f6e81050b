package archive

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"example.org/tess/internal/data/remote"
)

// s3 is a bucket, addressed by path. It looks for no credentials but those in its configuration.
type s3 struct {
	*server
	bucket remote.Bucket
}

func openS3(base *url.URL, cfg Config) (backend, error) {
	bucket, err := remote.ParseBucket(*base)
	if err != nil {
		return nil, err
	}
	if cfg.OAuth != "" {
		return nil, errors.New("S3 takes keys, and no OAuth client")
	}
	s, err := newServer(&bucket.Base, cfg)
	if err != nil {
		return nil, err
	}
	s.authorize = func(req *http.Request) error { return bucket.Sign(req, cfg.Credentials) }
	return s3{s, bucket}, s.authorize(&http.Request{URL: s.url("."), Header: http.Header{}})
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
	folder, file, noFile := s.bucket.Prefix, Entry{}, missing(name)
	if name != "." {
		folder += name + "/"
		file, _, noFile = s.head(ctx, name, false)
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
			child := strings.TrimPrefix(object.Key, s.bucket.Prefix)
			if cleaned, _ := Clean(child); cleaned != child || !strings.HasPrefix(object.Key, folder) {
				return fmt.Errorf("key %q %w: it is not a plain path under %q", object.Key, ErrInvalid, folder)
			}
			if err := found(Entry{Path: child, Size: object.Size, Stamp: httpStamp(object.ETag, ""), Weak: weakTag(object.ETag, object.Size)}); err != nil {
				return err
			}
		}
		more = page.IsTruncated
		if next := page.NextContinuationToken; more && (next == "" || next == query.Get("continuation-token")) {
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
	page, err := s.page(ctx, folder, url.Values{"list-type": {"2"}, "prefix": {s.bucket.Prefix}, "max-keys": {"2"}})
	if errors.Is(err, errForbidden) {
		return nil, errUnlisted
	}
	keys := map[string]bool{}
	for _, object := range page.Contents {
		if object.Key != s.bucket.Prefix {
			keys["/"+object.Key] = true // never a name that was looked for
		}
	}
	return keys, err
}

// checkUnlisted fails if the bucket lists an object that it has not found. Keys are listed in order, so that would be the first.
func (s s3) checkUnlisted(ctx context.Context, name string) error {
	key := s.bucket.Prefix + name
	page, err := s.page(ctx, name, url.Values{"list-type": {"2"}, "prefix": {key}, "max-keys": {"1"}})
	if errors.Is(err, ErrMissing) || err == nil && len(page.Contents) > 0 && page.Contents[0].Key == key {
		return unproven(name, "%s does not find it, and yet does not show that it is gone", s)
	}
	return err
}

func (s s3) page(ctx context.Context, name string, query url.Values) (page s3Page, err error) {
	resp, err := s.ask(ctx, http.MethodGet, s.bucket.Query(query), nil, "")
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
