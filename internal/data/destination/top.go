package destination

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"example.org/tess/api"
)

// TopMarkText is the content of api.TopMark.
const TopMarkText = "By this file, tess tells its destination from an empty mount point.\n"

// LooksUnmounted reports whether a WebDAV server shows nothing at the destination's top, as it does for a disk that is not mounted.
func (d *Destination) LooksUnmounted(ctx context.Context) (bool, error) {
	dav, ok := d.backend.(*webDAV)
	if !ok {
		return false, nil
	}
	if marked, err := dav.hasTopMark(ctx); marked || err != nil {
		return false, err
	}
	entries, err := dav.list(ctx, "")
	if len(entries) > 0 || refusesListings(err) || status(err) == http.StatusUnauthorized { // one that gives no listing cannot be told from a used one
		return false, nil
	}
	return unlessGone(err) == nil, unlessGone(err)
}

// MarkTop keeps a WebDAV server's top from looking unmounted when all that was delivered has been deleted. The stores need not be allowed to.
func (d *Destination) MarkTop(ctx context.Context) {
	dav, ok := d.backend.(*webDAV)
	if !ok {
		return
	}
	if marked, err := dav.hasTopMark(ctx); !marked && err == nil {
		_, _ = dav.call(ctx, dav.put(api.TopMark, int64(len(TopMarkText)), func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(TopMarkText)), nil }))
	}
}

func (d *webDAV) hasTopMark(ctx context.Context) (bool, error) {
	_, err := d.call(ctx, request{method: http.MethodGet, url: d.url(api.TopMark)})
	if errors.Is(err, fs.ErrNotExist) || refusesListings(err) || status(err) == http.StatusUnauthorized { // the stores may be confined to folders below
		return false, nil
	}
	return err == nil, err
}
