package archive

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
)

// A referral is an XRootD manager's sending a request on to one of its servers.
type referral struct{ manager, member *url.URL }

// referralOf returns nil if no manager had a part in a response. Other redirectors name a server that has the whole answer.
func referralOf(resp *http.Response) (r *referral) {
	for hop := resp.Request; hop.Response != nil; hop = hop.Response.Request {
		if from := hop.Response.Request.URL; isXRootD(hop.Response) && from.Host != hop.URL.Host {
			r = &referral{from, resp.Request.URL}
		}
	}
	return r
}

// members returns the data servers of a cluster. Each lists only the files on its own disks.
func (d webDAV) members(ctx context.Context, name string, r *referral) (members []*server, err error) {
	addresses, err := d.dataServers(ctx, d.xrootAddress(r.manager), d.url(name).Path, 0)
	if err != nil {
		return nil, fmt.Errorf("%s is an XRootD cluster, and %q cannot be listed whole: %w", r.manager.Host, name, err)
	}
	for _, address := range addresses {
		member := *d.server
		member.base.Host = address
		if d.credentials == "" { // a token never goes from https to http
			member.base.Scheme = r.member.Scheme
		}
		members = append(members, &member)
	}
	return members, nil
}

func (d webDAV) xrootAddress(manager *url.URL) string {
	return net.JoinHostPort(manager.Hostname(), cmp.Or(d.xrootPort, manager.Port(), "1094"))
}
