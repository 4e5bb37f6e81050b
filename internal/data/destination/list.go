package destination

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"
)

// List names the folder's entries, with a slash after each that is a folder.
func (f *Folder) List(ctx context.Context) ([]string, error) { return f.backend.list(ctx, f.path) }

// Find returns some file below those of the folder's entries that pick accepts, or nothing.
func (f *Folder) Find(ctx context.Context, pick func(entry string) bool) (string, error) {
	entries, err := f.backend.list(ctx, f.path)
	for _, entry := range entries {
		name, isFolder := strings.CutSuffix(entry, "/")
		if !pick(name) {
			continue
		} else if f.moved(); !isFolder {
			return name, nil
		}
		inner := &Folder{f.Destination, f.path + "/" + name, f.moved, false}
		if found, err := inner.Find(ctx, func(string) bool { return true }); err != nil {
			return "", err
		} else if found != "" {
			return entry + found, nil
		}
	}
	return "", unlessGone(err)
}

// errLongListing comes with the first of a folder's names.
var errLongListing = errors.New("is too long to be read whole")

// refusesListings tells a server that gives none from one that has failed.
func refusesListings(err error) bool {
	code := status(err)
	return code == http.StatusMethodNotAllowed || code == http.StatusNotImplemented || code == http.StatusForbidden
}

func entryName(name string, isFolder bool) string {
	if isFolder {
		return name + "/"
	}
	return name
}

func (d directory) list(_ context.Context, folder string) (names []string, err error) {
	dir, err := d.open(folder)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	entries, err := dir.ReadDir(0)
	for _, e := range entries {
		names = append(names, entryName(e.Name(), e.IsDir()))
	}
	return names, err
}

func (d *webDAV) list(ctx context.Context, folder string) (names []string, _ error) {
	found, err := d.call(ctx, request{method: "PROPFIND", url: d.url(folder), header: http.Header{"Depth": {"1"}}})
	if refusesListings(err) {
		if _, err := d.call(ctx, request{method: http.MethodHead, url: d.url(folder)}); status(err) == http.StatusNotFound {
			return nil, err
		}
		return nil, fmt.Errorf("the folder cannot be listed, so choose one that does not exist yet: %w", err)
	} else if err != nil {
		return nil, err
	}
	var listing struct {
		XMLName xml.Name `xml:"multistatus"`
		Entries []struct {
			Link       string    `xml:"href"`
			Collection *struct{} `xml:"propstat>prop>resourcetype>collection"`
		} `xml:"response"`
	}
	if err = xml.Unmarshal(found.text, &listing); err != nil && len(found.text) == longestAnswer {
		err = fmt.Errorf("the listing of %q %w", folder, errLongListing)
	} else if err != nil {
		return nil, fmt.Errorf("read the listing of %q: %w", folder, err)
	}
	for _, e := range listing.Entries {
		if u, err := url.Parse(e.Link); err == nil && !d.xrootd.Load() { // which does not escape it
			e.Link = u.Path
		}
		if name, ok := strings.CutPrefix(path.Clean(e.Link), path.Clean(d.url(folder).Path)+"/"); ok {
			names = append(names, entryName(name, e.Collection != nil))
		}
	}
	return names, err
}

func (s s3) list(ctx context.Context, folder string) (names []string, _ error) {
	prefix := s.bucket.Prefix + folder + "/"
	for query := (url.Values{"list-type": {"2"}, "prefix": {prefix}, "delimiter": {"/"}}); ; {
		var page struct {
			XMLName               xml.Name `xml:"ListBucketResult"`
			Keys                  []string `xml:"Contents>Key"`
			Folders               []string `xml:"CommonPrefixes>Prefix"`
			IsTruncated           bool
			NextContinuationToken string
		}
		if err := s.ask(ctx, request{method: http.MethodGet, url: s.bucket.Query(query)}, &page); err != nil {
			return nil, err
		}
		for _, key := range append(page.Keys, page.Folders...) {
			if name, ok := strings.CutPrefix(key, prefix); ok && name != "" {
				names = append(names, name)
			}
		}
		if next := page.NextContinuationToken; page.IsTruncated && (next == "" || next == query.Get("continuation-token")) {
			return nil, fmt.Errorf("%s cuts the listing of %q short and does not say how to go on", s.base.Host, folder)
		} else if next == "" {
			return names, nil
		}
		query.Set("continuation-token", page.NextContinuationToken)
	}
}
