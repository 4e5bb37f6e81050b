package archive

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"

	"example.org/tess/internal/textfile"
)

const (
	propfind = `<?xml version="1.0"?><propfind xmlns="DAV:"><prop><resourcetype/><getcontentlength/><getetag/><getlastmodified/></prop></propfind>`
	maxDepth = 64 // past this, the server is following a loop of symlinks
)

// webDAV is an HTTP server that may also be able to list folders.
type webDAV struct{ *server }

func openWebDAV(base *url.URL, cfg Config) (Archive, error) {
	s, err := newServer(base, cfg)
	if err != nil || cfg.Credentials == "" {
		return webDAV{s}, err
	}
	s.authorize = func(req *http.Request) error {
		words, err := readWords(cfg.Credentials, 1, 1, "one bearer token")
		if err == nil {
			req.Header.Set("Authorization", "Bearer "+words[0])
		}
		return err
	}
	return webDAV{s}, s.authorize(&http.Request{Header: http.Header{}})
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

type davEntry struct {
	Href   string     `xml:"href"`
	Sizes  []string   `xml:"propstat>prop>getcontentlength"`
	ETags  []string   `xml:"propstat>prop>getetag"`
	Times  []string   `xml:"propstat>prop>getlastmodified"`
	Folder []struct{} `xml:"propstat>prop>resourcetype>collection"`
}

func (e davEntry) path(escaped bool) string {
	href := strings.TrimSpace(e.Href)
	if _, rest, ok := strings.Cut(href, "://"); ok && !strings.HasPrefix(href, "/") {
		_, href, _ = strings.Cut(rest, "/")
	}
	if plain, err := url.PathUnescape(href); escaped && err == nil {
		href = plain
	}
	return path.Clean("/" + href)
}

func (d webDAV) List(ctx context.Context, name string, found func(Entry) error) error {
	return d.list(ctx, name, d.url(name), found)
}

func (d webDAV) list(ctx context.Context, name string, u *url.URL, found func(Entry) error) error {
	if strings.Count(name, "/") > maxDepth {
		return fmt.Errorf("%q %w: it is more than %d folders deep", name, ErrInvalid, maxDepth)
	}
	resp, err := d.do(ctx, "PROPFIND", u, http.Header{"Depth": {"1"}, "Content-Type": {"application/xml"}}, strings.NewReader(propfind))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	switch {
	case resp.StatusCode == http.StatusMultiStatus:
	case resp.StatusCode/100 == 3 && !strings.HasSuffix(u.Path, "/"):
		return d.list(ctx, name, d.url(name+"/"), found)
	case resp.StatusCode == http.StatusNotFound, resp.StatusCode > http.StatusNotImplemented, resp.StatusCode == http.StatusInternalServerError:
		return d.refusal(name, resp)
	default: // a plain HTTP server, which can still tell of a file
		file, err := d.head(ctx, name)
		if err != nil {
			return err
		}
		return found(file)
	}
	var listing struct {
		Entries []davEntry `xml:"response"`
	}
	if err := xml.NewDecoder(resp.Body).Decode(&listing); err != nil {
		return fmt.Errorf("read the listing of %q from %s: %w", name, d.base.Host, err)
	}
	// XRootD lists names as they are, so that its "a%20b" is not "a b".
	escaped := !strings.HasPrefix(strings.ToLower(resp.Header.Get("Server")), "xrootd")
	self := path.Clean(resp.Request.URL.Path)
	for _, e := range listing.Entries {
		child := name
		if p := e.path(escaped); path.Dir(p) == self && p != self {
			child = path.Join(name, path.Base(p))
		} else if p != self {
			return fmt.Errorf("%q %w: %s lists %q in it", name, ErrInvalid, d.base.Host, p)
		}
		if _, err := Clean(child); err != nil {
			return err
		}
		if len(e.Folder) == 0 {
			var size uint64
			if size, err = strconv.ParseUint(strings.TrimSpace(strings.Join(e.Sizes, "")), 10, 63); err != nil {
				return fmt.Errorf("%q %w: %s does not give its size", child, ErrInvalid, d.base.Host)
			}
			err = found(Entry{child, int64(size), stamp(strings.Join(e.ETags, ""), strings.Join(e.Times, ""))})
		} else if child != name {
			err = d.list(ctx, child, d.url(child+"/"), found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
