package destination

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/results"
)

const (
	partSize    = 8 << 20 // S3 wants at least 5 MiB in all parts but the last
	mostParts   = 10_000
	partsAtOnce = 4
	longestKey  = 1024 // in bytes
)

// s3 needs no rename, since an object appears only when it is whole. The server checks each request's body against its MD5.
type s3 struct {
	server
	bucket remote.Bucket
}

func newS3(client *http.Client, bucket remote.Bucket, credentials string) s3 {
	return s3{server{client, bucket.Base, func(req *http.Request) error { return bucket.Sign(req, credentials) }, func(*http.Response) {}}, bucket}
}

func (s s3) request(method, name string, query url.Values, content []byte) request {
	sum := md5.Sum(content)
	r := request{
		method: method, url: s.url(name), header: http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(sum[:])}},
		size: int64(len(content)), body: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
	}
	r.url.RawQuery = query.Encode()
	return r
}

func (s s3) checkName(name string) error {
	if len(s.bucket.Prefix+name) > longestKey {
		return fmt.Errorf("%q: %w, which is too long", name, ErrName)
	}
	return nil
}

func (s s3) write(ctx context.Context, w write) error {
	if strings.Contains(w.name, `\`) { // such a name can still be read, since it may be that of an only copy
		return fmt.Errorf("%q: %w, since some servers take a backslash for a slash", w.name, ErrName)
	}
	source, err := w.source(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	if w.Size > partSize {
		return s.writeInParts(ctx, w, source)
	}
	content := make([]byte, w.Size)
	if _, err := io.ReadFull(source, content); err != nil {
		return err
	}
	put := s.request(http.MethodPut, w.name, nil, content)
	put.header.Set("If-None-Match", "*")
	sent, err := s.call(ctx, put.telling(w.in.moved))
	if sum := md5.Sum(content); err != nil || strings.Trim(sent.Header.Get("ETag"), `"`) == hex.EncodeToString(sum[:]) {
		return err
	}
	return s.confirm(ctx, w) // an encrypted object has another tag, and so has a maintenance page
}

// ask decodes an answer. S3 may report a failure in the body of a 200, whose element then has the wrong name.
func (s s3) ask(ctx context.Context, r request, result any) error {
	got, err := s.call(ctx, r)
	if err != nil {
		return err
	}
	if err := xml.Unmarshal(got.text, result); err != nil {
		return fmt.Errorf("%s fails %s %s: %w", s.base.Host, r.method, r.url.Path, err)
	}
	return nil
}

type s3Part struct {
	PartNumber int
	ETag       string
}

func (s s3) writeInParts(ctx context.Context, w write, source io.Reader) (err error) {
	var begun struct {
		XMLName xml.Name `xml:"InitiateMultipartUploadResult"`
		ID      string   `xml:"UploadId"`
	}
	if err := s.ask(ctx, s.request(http.MethodPost, w.name, url.Values{"uploads": {""}}, nil), &begun); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			cleanUp(ctx, func(ctx context.Context) error { return s.abort(ctx, w.name, begun.ID) })
		}
	}()
	parts, err := s.sendParts(ctx, w, source, begun.ID)
	if err != nil {
		return err
	}
	list, err := xml.Marshal(struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUpload"`
		Part    []s3Part
	}{Part: parts})
	if err != nil {
		return err
	}
	complete := s.request(http.MethodPost, w.name, url.Values{"uploadId": {begun.ID}}, list)
	complete.header.Set("If-None-Match", "*")
	var done struct {
		XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
	}
	if err := w.in.settleNow(ctx, w.name, w.Size, func() error { return s.ask(ctx, complete, &done) }); err != nil {
		return err
	}
	return s.confirm(ctx, w)
}

func (s s3) sendParts(ctx context.Context, w write, source io.Reader, upload string) (parts []s3Part, err error) {
	size := max(partSize, (w.Size+mostParts-1)/mostParts)
	parts = make([]s3Part, (w.Size+size-1)/size)
	group, ctx := errgroup.WithContext(ctx)
	buffers := make(chan []byte, partsAtOnce)
	for range min(partsAtOnce, len(parts)) {
		buffers <- make([]byte, size)
	}
	for i := 0; i < len(parts) && ctx.Err() == nil; i++ {
		content := (<-buffers)[:min(size, w.Size-int64(i)*size)]
		if _, err = io.ReadFull(source, content); err != nil {
			break
		}
		group.Go(func() error {
			defer func() { buffers <- content }()
			sent, err := s.call(ctx, s.request(http.MethodPut, w.name, url.Values{"uploadId": {upload}, "partNumber": {fmt.Sprint(i + 1)}}, content).telling(w.in.moved))
			if err == nil {
				parts[i] = s3Part{i + 1, sent.Header.Get("ETag")}
			}
			return err
		})
	}
	err = errors.Join(err, ctx.Err())
	if failed := group.Wait(); failed != nil {
		return nil, failed
	}
	return parts, err
}

func (s s3) abort(ctx context.Context, name, upload string) error {
	_, err := s.call(ctx, s.request(http.MethodDelete, name, url.Values{"uploadId": {upload}}, nil))
	return unlessGone(err)
}

// tidy gives up unfinished uploads, whose parts are paid for until then. It leaves those of a task whose folder lies within this one.
func (s s3) tidy(ctx context.Context, folder string) error {
	prefix := s.bucket.Prefix + folder + "/"
	for query := (url.Values{"uploads": {""}, "prefix": {prefix}}); ; {
		var page struct {
			XMLName xml.Name `xml:"ListMultipartUploadsResult"`
			Upload  []struct {
				Key string
				ID  string `xml:"UploadId"`
			}
			IsTruncated   bool
			NextKeyMarker string
			NextID        string `xml:"NextUploadIdMarker"`
		}
		if err := s.ask(ctx, request{method: http.MethodGet, url: s.bucket.Query(query)}, &page); status(err) == http.StatusForbidden {
			return nil // nobody sees them, so they are left to the bucket's own rules
		} else if err != nil {
			return err
		}
		for _, upload := range page.Upload {
			if name, ok := strings.CutPrefix(upload.Key, prefix); ok && (results.Owns(name) || results.IsManifestName(name)) {
				if err := s.abort(ctx, folder+"/"+name, upload.ID); err != nil {
					return err
				}
			}
		}
		if !page.IsTruncated {
			return nil
		}
		query.Set("key-marker", page.NextKeyMarker)
		query.Set("upload-id-marker", page.NextID)
	}
}
