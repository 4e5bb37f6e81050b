package archive

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/syntax/textfile"
)

const (
	propfind = `<?xml version="1.0"?><propfind xmlns="DAV:"><prop><resourcetype/><getcontentlength/><getetag/><getlastmodified/></prop></propfind>`
	maxDepth = 64 // past this, the server is following a loop of symlinks
	listers  = 32 // servers of a cluster that are asked at once
)

// webDAV is an HTTP server that may also be able to list folders, or the manager of an XRootD cluster.
type webDAV struct {
	*server
	credentials string
	xrootPort   string // the manager's, if it is not that of its HTTP
}

func openWebDAV(base *url.URL, cfg Config) (_ Archive, err error) {
	d, query := webDAV{credentials: cfg.Credentials}, base.Query()
	d.xrootPort = query.Get("xroot-port")
	if d.xrootPort != "" {
		query.Del("xroot-port")
		base.RawQuery = query.Encode()
	}
	if d.server, err = newServer(base, cfg); err != nil {
		return nil, err
	}
	d.authorize = func(req *http.Request) error {
		token, err := d.token()
		if token != "" {
			req.Header.Set("Authorization", "Bearer "+token)
		}
		return err
	}
	_, err = d.token()
	return d, err
}

func (d webDAV) token() (string, error) {
	if d.credentials == "" {
		return "", nil
	}
	words, err := readWords(d.credentials, 1, 1, "one bearer token")
	return strings.Join(words, ""), err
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

func (d webDAV) List(ctx context.Context, name string, found func(Entry) error) error {
	top, err := d.propfind(ctx, name, d.url(name))
	if refused, ok := errors.AsType[unlisted](err); ok { // perhaps a plain HTTP server, which can still tell of a file
		file, err := d.plainFile(ctx, name, refused)
		if err != nil {
			return err
		}
		return found(file)
	}
	switch {
	case err != nil:
		return err
	case top.file != nil:
		return found(*top.file)
	case top.referral == nil:
		return d.descend(ctx, []*server{d.server}, []davListing{top}, found)
	}
	members, err := d.members(ctx, name, top.referral)
	if err != nil {
		return err
	}
	return d.walk(ctx, name, members, true, found)
}

// Adler32 asks as RFC 3230 says.
func (d webDAV) Adler32(ctx context.Context, name string) *uint32 {
	resp, err := d.do(ctx, http.MethodHead, d.url(name), http.Header{"Want-Digest": {"adler32"}}, nil)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	for digest := range strings.SplitSeq(strings.ToLower(resp.Header.Get("Digest")), ",") {
		digits, named := strings.CutPrefix(strings.TrimSpace(digest), "adler32=")
		if sum, err := strconv.ParseUint(digits, 16, 32); named && err == nil && resp.StatusCode == http.StatusOK {
			return new(uint32(sum))
		}
	}
	return nil
}

// plainFile asks about a file by HEAD. Some servers answer that for a folder too, but none gives a part of one.
func (d webDAV) plainFile(ctx context.Context, name string, refused unlisted) (Entry, error) {
	file, kind, err := d.head(ctx, name)
	closed := refused.code == http.StatusUnauthorized || refused.code == http.StatusForbidden
	if err != nil || !closed && !refused.xrootd && !strings.HasPrefix(kind, "text/html") {
		return file, err
	}
	resp, err := d.do(ctx, http.MethodGet, d.url(name), http.Header{"Range": {"bytes=0-0"}}, nil)
	if err != nil {
		return file, err
	}
	defer resp.Body.Close()
	switch code := resp.StatusCode; {
	case code == http.StatusPartialContent, code == http.StatusRequestedRangeNotSatisfiable, code == http.StatusOK && resp.ContentLength == 0 && file.Size == 0:
		return file, nil
	case code/100 == 5:
		return file, d.refusal(name, resp)
	}
	return file, fmt.Errorf("%q %w: it is no file that can be read in parts, and %s", name, ErrInvalid, refused.Error())
}

// walk lists a folder on every server that has it. If they were seen to have it, none may lack it.
func (d webDAV) walk(ctx context.Context, name string, servers []*server, mayLack bool, found func(Entry) error) error {
	if strings.Count(name, "/") > maxDepth {
		return fmt.Errorf("%q %w: it is more than %d folders deep", name, ErrInvalid, maxDepth)
	}
	listings := make([]davListing, len(servers))
	var group errgroup.Group
	group.SetLimit(listers)
	for i, s := range servers {
		group.Go(func() (err error) {
			listings[i], err = s.propfind(ctx, name, s.url(name+"/"))
			switch _, refused := errors.AsType[unlisted](err); {
			case errors.Is(err, ErrMissing) && mayLack:
				return nil
			case errors.Is(err, ErrMissing), listings[i].file != nil:
				return vanished(name)
			case refused:
				return fmt.Errorf("the folder %q %w: %s", name, ErrInvalid, err.Error())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if !slices.ContainsFunc(listings, func(l davListing) bool { return l.folder }) {
		return vanished(name)
	}
	return d.descend(ctx, servers, listings, found)
}

// descend joins the servers' listings of a folder, and walks the folders in them.
func (d webDAV) descend(ctx context.Context, servers []*server, listings []davListing, found func(Entry) error) error {
	files, folders := map[string]Entry{}, map[string][]*server{}
	for i, l := range listings {
		for _, folder := range l.folders {
			folders[folder] = append(folders[folder], servers[i])
		}
		for _, file := range l.files {
			if other, twice := files[file.Path]; !twice {
				files[file.Path] = file
			} else if other.Size != file.Size {
				return fmt.Errorf("%q %w: it has %d bytes on %s, and %d in another copy", file.Path, ErrInvalid, file.Size, servers[i].base.Host, other.Size)
			}
		}
	}
	for _, file := range slices.Sorted(maps.Keys(files)) {
		if err := found(files[file]); err != nil {
			return err
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		if err := d.walk(ctx, folder, folders[folder], false, found); err != nil {
			return err
		}
	}
	return nil
}

// davListing is one server's answer about one path.
type davListing struct {
	file     *Entry // if the path is one
	folder   bool
	files    []Entry
	folders  []string
	referral *referral
}

// unlisted is a server's refusal of PROPFIND.
type unlisted struct {
	error
	code   int
	xrootd bool
}

func (s *server) propfind(ctx context.Context, name string, u *url.URL) (l davListing, err error) {
	resp, err := s.do(ctx, "PROPFIND", u, http.Header{"Depth": {"1"}, "Content-Type": {"application/xml"}}, strings.NewReader(propfind))
	if err != nil {
		return l, err
	}
	defer resp.Body.Close()
	switch code := resp.StatusCode; {
	case code == http.StatusMultiStatus:
	case code/100 == 3 && !strings.HasSuffix(u.Path, "/"):
		return s.propfind(ctx, name, s.url(name+"/"))
	case code == http.StatusNotFound, code == http.StatusTooManyRequests, code/100 == 5 && code != http.StatusNotImplemented:
		return l, s.refusal(name, resp)
	default:
		return l, unlisted{fmt.Errorf("%s answers %q when asked to list it", s.base.Host, resp.Status), code, isXRootD(resp)}
	}
	var answer struct {
		Entries []davEntry `xml:"response"`
	}
	if err := xml.NewDecoder(resp.Body).Decode(&answer); err != nil {
		return l, fmt.Errorf("read the listing of %q from %s: %w", name, s.base.Host, err)
	}
	if len(answer.Entries) == 0 {
		return l, fmt.Errorf("%s answers with an empty listing of %q", s.base.Host, name)
	}
	l.referral = referralOf(resp)
	self := path.Clean(resp.Request.URL.Path)
	for _, e := range answer.Entries {
		p, err := e.path(isXRootD(resp))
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
	file := Entry{name, int64(size), stamp(strings.Join(e.ETags, ""), strings.Join(e.Times, ""))}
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
