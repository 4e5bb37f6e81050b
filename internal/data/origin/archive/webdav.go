package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"

	"example.org/tess/internal/data/remote"
)

const maxDepth = 64 // past this, the server is following a loop of symlinks

// webDAV is an HTTP server that may also be able to list folders, or the manager of an XRootD cluster.
type webDAV struct {
	*server
	xrootPort    string // if it is not that of its HTTP
	xroot        *xrootClient
	roster       *roster
	memberScheme *atomic.Pointer[string] // that the manager's redirects have
	inCluster    bool
}

func openWebDAV(base *url.URL, cfg Config) (_ backend, err error) {
	d, query := webDAV{roster: &roster{file: cfg.Roster}, memberScheme: new(atomic.Pointer[string])}, base.Query()
	d.xrootPort = query.Get("xroot-port")
	if d.xrootPort != "" {
		query.Del("xroot-port")
		base.RawQuery = query.Encode()
	}
	if d.server, err = newServer(base, cfg); err != nil {
		return nil, err
	}
	d.authorize = d.access.SetToken
	d.xroot = &xrootClient{access: d.access, secure: base.Scheme == "https", idle: map[string][]*xrootSession{}}
	if cfg.Credentials != "" {
		_, err = d.access.Token(context.Background())
	}
	return d, err
}

// webDAVOf returns the server behind an archive, if it is of this kind.
func webDAVOf(a Archive) (d webDAV, ok bool) {
	if g, guarded := a.(*guarded); guarded {
		d, ok = g.backend.(webDAV)
	}
	return d, ok
}

func (d webDAV) List(ctx context.Context, name string, found func(Entry) error) error {
	top, err := d.propfind(ctx, name, d.url(name))
	if errors.Is(err, ErrMissing) {
		top, err = d.otherHolder(ctx, name, top)
	}
	if refused, ok := errors.AsType[unlisted](err); ok { // perhaps a plain HTTP server, which can still tell of a file
		file, err := d.plainFile(ctx, name, refused)
		if err != nil {
			return err
		}
		return found(file)
	}
	if errors.Is(err, errQuestionMark) && strings.Contains(name, "?") { // perhaps a pattern
		return unproven(name, "%w", errQuestionMark)
	} else if err != nil {
		return err
	}
	managed, err := d.managed(ctx, top)
	if managed {
		d.memberScheme.Store(&top.referral.member.Scheme)
	}
	switch {
	case err != nil && top.file != nil:
		return found(*top.file)
	case err != nil:
		return d.needsXroot(err)
	case managed && top.file != nil:
		file, err := d.clusterFile(ctx, top)
		if err != nil {
			return err
		}
		return found(file)
	case managed:
		return d.listCluster(ctx, name, top.referral.manager, found)
	}
	if top, err = d.complete(ctx, name, top); err != nil {
		return err
	} else if top.file != nil {
		return found(*top.file)
	}
	return d.descend(ctx, name, []webDAV{d}, []davListing{top}, nil, found)
}

// Adler32 asks as RFC 3230 says. A server that keeps no checksums may refuse the question, as XRootD does with 405.
// Some of those refusals may be of the file, so that there is none holds only if it is said again once the file has been read.
func (d webDAV) Adler32(ctx context.Context, name string) (*uint32, error) {
	resp, err := d.ask(ctx, http.MethodHead, d.url(name), http.Header{"Want-Digest": {"adler32"}}, "")
	if errors.Is(err, ErrInvalid) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
		return remote.Adler32(resp), nil
	case http.StatusNoContent, http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed,
		http.StatusNotAcceptable, http.StatusGone, http.StatusNotImplemented:
		return nil, nil
	}
	return nil, d.refusal(name, resp)
}

// plainFile asks about a file by HEAD. Some servers answer that for a folder too, but none gives a part of one.
func (d webDAV) plainFile(ctx context.Context, name string, refused unlisted) (Entry, error) {
	file, kind, err := d.head(ctx, name, refused.code/100 == 2)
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

// walk lists a folder on some servers. Unless they may lack it, they were seen to have it.
// The servers in deeper join in at the folders that they export.
func (d webDAV) walk(ctx context.Context, name string, servers []webDAV, deeper map[string][]webDAV, mayLack bool, found func(Entry) error) error {
	if strings.Count(name, "/") > maxDepth {
		return fmt.Errorf("%q %w: it is more than %d folders deep", name, ErrInvalid, maxDepth)
	}
	listings := make([]davListing, len(servers))
	err := each(servers, func(i int, s webDAV) (err error) {
		listings[i], err = s.look(ctx, name, s.url(name+"/"))
		switch _, refused := errors.AsType[unlisted](err); {
		case errors.Is(err, ErrMissing) && mayLack:
			return absent(s, name, func(folder, _ string) (map[string]bool, error) { return s.entries(ctx, folder) })
		case errors.Is(err, ErrMissing), listings[i].file != nil:
			return vanished(name)
		case refused:
			return fmt.Errorf("the folder %q %w: %s", name, ErrInvalid, err.Error())
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(servers) > 0 && !slices.ContainsFunc(listings, func(l davListing) bool { return l.folder }) {
		return vanished(name)
	}
	return d.descend(ctx, name, servers, listings, deeper, found)
}

// descend joins the servers' listings of a folder, and walks the folders in them.
func (d webDAV) descend(ctx context.Context, name string, servers []webDAV, listings []davListing, deeper map[string][]webDAV, found func(Entry) error) (err error) {
	files, folders := map[string]*Entry{}, map[string][]webDAV{}
	for i, l := range listings {
		for _, folder := range l.folders {
			folders[folder] = append(folders[folder], servers[i])
		}
		for _, file := range l.files {
			if servers[i].inCluster && strings.ContainsFunc(file.Path, func(r rune) bool { return r <= unicode.MaxASCII && r != '\t' && unicode.IsControl(r) }) {
				return fmt.Errorf("%q %w: an XRootD manager cannot redirect to a name with a control character; rename it", file.Path, ErrInvalid)
			}
			if files[file.Path], err = addCopy(files[file.Path], file, servers[i]); err != nil {
				return err
			}
		}
	}
	for i, l := range listings {
		if !l.folder || len(l.files)+len(l.folders) > 0 {
			continue
		}
		empty := Entry{Path: name, EmptyFolder: true}
		if s := servers[i]; s.inCluster {
			empty.EmptyOn = s.base.Host
			if name != "." && len(files)+len(folders) > 0 {
				_, err := s.entries(ctx, path.Dir(name)) // a server lists nothing above its exports
				empty.Ordinary = err == nil
			}
		}
		if err := found(empty); err != nil {
			return err
		}
	}
	for _, file := range slices.Sorted(maps.Keys(files)) {
		if err := found(*files[file]); err != nil {
			return err
		}
	}
	for export := range deeper {
		for folder := export; folder != name && within(folder, name); folder = path.Dir(folder) {
			if path.Dir(folder) == name {
				folders[folder] = append([]webDAV{}, folders[folder]...)
			}
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		holders := slices.Concat(folders[folder], deeper[folder])
		slices.SortFunc(holders, func(a, b webDAV) int { return cmp.Compare(a.base.Host, b.base.Host) })
		holders = slices.CompactFunc(holders, func(a, b webDAV) bool { return a.base.Host == b.base.Host })
		if err := d.walk(ctx, folder, holders, deeper, false, found); err != nil {
			return err
		}
	}
	return nil
}
