package archive

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/internal/data/remote"
)

const propfind = `<?xml version="1.0"?><propfind xmlns="DAV:"><prop><resourcetype/><getcontentlength/><getetag/><getlastmodified/></prop></propfind>`

// davListing is one server's answer about one path.
type davListing struct {
	file     *Entry // if the path is one
	folder   bool
	files    []Entry
	folders  []string
	referral *referral
	at       *url.URL // that answered
	xrootd   bool
}

func (l davListing) names() map[string]bool {
	names := map[string]bool{}
	for _, file := range l.files {
		names[path.Base(file.Path)] = true
	}
	for _, folder := range l.folders {
		names[path.Base(folder)] = true
	}
	return names
}

// unlisted is a server's refusal of PROPFIND.
type unlisted struct {
	error
	code   int
	xrootd bool
}

func (s *server) propfind(ctx context.Context, name string, u *url.URL) (l davListing, err error) {
	resp, err := s.ask(ctx, "PROPFIND", u, http.Header{"Depth": {"1"}, "Content-Type": {"application/xml"}}, propfind)
	if err != nil {
		return l, err
	}
	defer resp.Body.Close()
	switch code := resp.StatusCode; {
	case code == http.StatusMultiStatus:
	case code/100 == 3 && !strings.HasSuffix(u.Path, "/"):
		return s.propfind(ctx, name, s.url(name+"/"))
	case code == http.StatusNotFound && referralOf(resp) != nil:
		return davListing{referral: referralOf(resp), at: resp.Request.URL, xrootd: remote.IsXRootD(resp)}, s.refusal(name, resp)
	case code == http.StatusNotFound, code == http.StatusTooManyRequests, code/100 == 5 && code != http.StatusNotImplemented:
		return l, s.refusal(name, resp)
	default:
		return l, unlisted{fmt.Errorf("%s answers %q when asked to list it", s.base.Host, resp.Status), code, remote.IsXRootD(resp)}
	}
	var answer struct {
		XMLName xml.Name   `xml:"multistatus"`
		Entries []davEntry `xml:"response"`
	}
	if err := decodeWhole(resp.Body, &answer); err != nil {
		return l, fmt.Errorf("read the listing of %q from %s: %w", name, s.base.Host, err)
	}
	if len(answer.Entries) == 0 {
		return l, fmt.Errorf("%s answers with an empty listing of %q", s.base.Host, name)
	}
	l.referral, l.at = referralOf(resp), resp.Request.URL
	// A proxy may have put its own name in the header.
	l.xrootd = remote.IsXRootD(resp) || slices.ContainsFunc(answer.Entries, func(e davEntry) bool { return e.Namespace == "LCGDM:" && len(e.IsFolder) > 0 })
	if l.xrootd {
		s.xrootd.Store(true)
	}
	if l.xrootd && strings.Contains(name, "?") {
		return l, questionMark(name)
	}
	self := path.Clean(resp.Request.URL.Path)
	for _, e := range answer.Entries {
		p, err := e.path(l.xrootd)
		child := name
		switch {
		case err != nil:
			return l, err
		case p == self:
		case path.Dir(p) == self:
			child = path.Join(name, path.Base(p))
		default:
			return l, fmt.Errorf("%q %w: %s lists %q in it", name, ErrInvalid, s.base.Host, p)
		}
		if err := l.add(child, p == self, e); err != nil {
			return l, err
		}
	}
	if l.file != nil && l.folder {
		return l, fmt.Errorf("%q %w: %s lists it as a file and as a folder", name, ErrInvalid, s.base.Host)
	}
	return l, nil
}

func (l *davListing) add(name string, self bool, e davEntry) error {
	if _, err := Clean(name); err != nil {
		return err
	}
	folder := len(e.Folder) > 0 || !self && strings.HasSuffix(strings.TrimSpace(e.Href), "/")
	size, err := strconv.ParseUint(strings.TrimSpace(strings.Join(e.Sizes, "")), 10, 63)
	etag := strings.Join(e.ETags, "")
	file := Entry{Path: name, Size: int64(size), Stamp: stamp(etag, strings.Join(e.Times, "")), Weak: weakTag(etag, int64(size))}
	l.folder = l.folder || folder || !self
	switch {
	case e.Status != "" && !strings.Contains(e.Status, " 200"):
		return fmt.Errorf("%q %w: the listing says %q of it", name, ErrInvalid, e.Status)
	case folder && self:
	case folder:
		l.folders = append(l.folders, name)
	case err != nil:
		return fmt.Errorf("%q %w: the listing does not give its size", name, ErrInvalid)
	case self:
		l.file = &file
	default:
		l.files = append(l.files, file)
	}
	return nil
}

type davEntry struct {
	Href   string     `xml:"href"`
	Status string     `xml:"status"`
	Sizes  []string   `xml:"propstat>prop>getcontentlength"`
	ETags  []string   `xml:"propstat>prop>getetag"`
	Times  []string   `xml:"propstat>prop>getlastmodified"`
	Folder []struct{} `xml:"propstat>prop>resourcetype>collection"`
	// Only XRootD has both of these.
	Namespace string     `xml:"lp3,attr"`
	IsFolder  []struct{} `xml:"propstat>prop>iscollection"`
}

func (e davEntry) path(xrootd bool) (string, error) {
	href := e.Href
	if strings.Contains(href, "?") { // a server that could serve it would have escaped it
		return "", questionMark(href)
	}
	if xrootd { // it lists names as they are, so that its "a%20b" is not "a b"
		// It passes names and their figures around in alternate lines. A line break in a name shifts all that follow.
		var n [4]uint64
		if _, err := fmt.Sscanf(path.Base(href), "%d %d %d %d", &n[0], &n[1], &n[2], &n[3]); err == nil && n[3] > 1e6 || strings.Contains(href, "\n") {
			return "", fmt.Errorf("%q %w: XRootD cannot list a folder in which a name has a line break", path.Dir(href), ErrInvalid)
		}
		return path.Clean("/" + href), nil
	}
	href = strings.TrimSpace(href)
	if _, rest, ok := strings.Cut(href, "://"); ok && !strings.HasPrefix(href, "/") {
		_, href, _ = strings.Cut(rest, "/")
	}
	if plain, err := url.PathUnescape(href); err == nil {
		href = plain
	}
	return path.Clean("/" + href), nil
}

// decodeWhole decodes a document, and fails if text follows it. That is how a server reports an error that came too late for the status.
func decodeWhole(r io.Reader, document any) error {
	decoder := xml.NewDecoder(r)
	for err := decoder.Decode(document); ; {
		if err != nil {
			return err
		}
		var token xml.Token
		if token, err = decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		}
		switch token := token.(type) {
		case xml.CharData:
			if len(bytes.TrimSpace(token)) > 0 {
				return fmt.Errorf("it ends in %.100q", token)
			}
		case xml.StartElement:
			return fmt.Errorf("it ends in <%s>", token.Name.Local)
		}
	}
}
