package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
)

// members returns the data servers of the XRootD cluster whose manager sent a listing on to first.
// Each lists only the files on its own disks.
func (d webDAV) members(ctx context.Context, name string, first *url.URL) (members []*server, err error) {
	addresses, err := d.dataServers(ctx, d.manager(), d.url(name).Path, 0)
	if err != nil {
		return nil, fmt.Errorf("%s is an XRootD cluster, and %q cannot be listed whole: %w", d.base.Host, name, err)
	}
	for _, address := range addresses {
		member := *d.server
		member.base.Host = address
		if d.credentials == "" { // a token never goes from https to http
			member.base.Scheme = first.Scheme
		}
		members = append(members, &member)
	}
	return members, nil
}

func (d webDAV) manager() string {
	return net.JoinHostPort(d.base.Hostname(), cmp.Or(d.xrootPort, d.base.Port(), "1094"))
}

// doubt takes back a cluster's "not found" while one of its servers is down.
func (d webDAV) doubt(ctx context.Context, name string, err error) error {
	if !errors.Is(err, ErrMissing) || !d.redirects.Load() {
		return err
	}
	if _, down := d.dataServers(ctx, d.manager(), d.url(name).Path, 0); errors.Is(down, errServerDown) {
		return fmt.Errorf("the XRootD cluster %s does not find %q while %w", d.base.Host, name, down)
	}
	return err
}

func (d webDAV) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, int64, error) {
	r, size, err := d.server.Read(ctx, name, offset, length)
	return r, size, d.doubt(ctx, name, err)
}
