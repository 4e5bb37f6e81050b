package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"example.org/tess/internal/data/remote"
)

// A referral is the sending of a request on to another server.
type referral struct {
	manager, member *url.URL
	certain         bool // the sender says that it is XRootD
}

// referralOf returns nil if the server that was asked gave the response.
func referralOf(resp *http.Response) (r *referral) {
	for hop := resp.Request; hop.Response != nil; hop = hop.Response.Request {
		from, certain := hop.Response.Request.URL, remote.IsXRootD(hop.Response)
		if from.Host != hop.URL.Host && (certain || r == nil || !r.certain) {
			r = &referral{from, resp.Request.URL, certain}
		}
	}
	return r
}

// managed reports whether a listing is only one data server's part. Other redirectors name a server that has the
// whole answer. A proxy can hide that a manager is XRootD, but its data server knows that it has one.
func (d webDAV) managed(ctx context.Context, l davListing) (bool, error) {
	if l.referral == nil || l.referral.certain || !l.xrootd {
		return l.referral != nil && l.referral.certain, nil
	}
	managers, err := d.xroot.ask(ctx, d.xrootAddress(l.at), xrootQuery, binary.BigEndian.AppendUint16(nil, xrootQueryConfig), "cms")
	return strings.Contains(managers, ":"), err
}

// A cluster is the data servers below a manager, as far as one path is concerned.
type cluster struct {
	members []webDAV            // those that export the path
	deeper  map[string][]webDAV // those that export only a folder under it, by that folder
	doubt   error               // why a file under the path may be on none of these
	lost    error               // why even a file of that name may
}

// survey asks a manager for its data servers, and compares them with those that it has had.
func (d webDAV) survey(ctx context.Context, name string, manager *url.URL) (c cluster, _ error) {
	address, full := d.xrootAddress(manager), d.xrootPath(name)
	all, err := d.dataServers(ctx, address, "", 0)
	if err != nil {
		return c, fmt.Errorf("%s is an XRootD cluster, and %q cannot be listed whole: %w", manager.Host, name, err)
	}
	exporters, err := d.dataServers(ctx, address, full, 0)
	if err != nil {
		return c, fmt.Errorf("%s is an XRootD cluster, and %q cannot be listed whole: %w", manager.Host, name, err)
	}
	declared, err := d.roster.join(slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(a string) bool { return all[a].shared }))
	if err != nil {
		return c, err
	}
	for a := range all {
		declared[a] = append([]string{}, declared[a]...)
	}
	c.deeper = map[string][]webDAV{}
	for _, a := range slices.Sorted(maps.Keys(exporters)) {
		if exporters[a].down {
			c.lost = fmt.Errorf("%s is an XRootD cluster, and %q cannot be listed whole: %s is down", manager.Host, name, a)
		} else {
			c.members = append(c.members, d.member(a))
		}
		delete(declared, a)
	}
	for a, exports := range declared {
		related := slices.ContainsFunc(exports, func(e string) bool { return within(e, full) || within(full, e) })
		switch place, named := all[a]; {
		case place.shared, len(exports) > 0 && !related:
		case !named:
			c.lost = unproven(name, "the manager %s no longer has the data server %s. If that is gone for good, delete its line in %s at the origin", manager.Host, a, d.roster.file)
		case len(exports) == 0:
			c.doubt = unproven(name, "the data server %s does not export it, but may export a folder in it. Write the paths that it exports after its address in %s at the origin", a, d.roster.file)
		}
		for _, export := range exports {
			if below, ok := strings.CutPrefix(path.Clean(export), strings.TrimSuffix(full, "/")+"/"); ok {
				c.deeper[path.Join(name, below)] = append(c.deeper[path.Join(name, below)], d.member(a))
			}
		}
	}
	return c, nil
}

// otherHolder follows up a "not found" from the data server that a manager has picked, since a manager goes on naming
// one that once had the name. Its ErrMissing has yet to be proven.
func (d webDAV) otherHolder(ctx context.Context, name string, picked davListing) (davListing, error) {
	if managed, _ := d.managed(ctx, picked); !managed {
		return davListing{}, missing(name)
	}
	d.memberScheme.Store(&picked.referral.member.Scheme)
	c, _ := d.survey(ctx, name, picked.referral.manager) // the proof says why it fails
	for _, m := range c.members {
		if l, err := m.propfind(ctx, name, m.url(name)); !errors.Is(err, ErrMissing) {
			l.referral = picked.referral
			return l, err
		}
	}
	return davListing{}, missing(name)
}

// listCluster joins what the data servers have under a name. Each lists only the files on its own disks.
func (d webDAV) listCluster(ctx context.Context, name string, manager *url.URL, found func(Entry) error) error {
	c, err := d.survey(ctx, name, manager)
	if err = cmp.Or(err, c.lost, c.doubt); err != nil {
		return err
	}
	return d.walk(ctx, name, c.members, c.deeper, true, found)
}

// clusterFile describes a file by all of its copies that can be reached, whichever of them the manager has picked.
func (d webDAV) clusterFile(ctx context.Context, picked davListing) (Entry, error) {
	name := picked.file.Path
	c, _ := d.survey(ctx, name, picked.referral.manager) // with no copy found, the file is served but never taken as unchanged
	copies := make([]davListing, len(c.members))
	_ = each(c.members, func(i int, m webDAV) error {
		if _, err := d.xroot.glance(ctx, m.base.Host, m.xrootPath(name)); err == nil {
			copies[i], _ = m.look(ctx, name, m.url(name))
		}
		return nil
	})
	var file *Entry
	for i, l := range copies {
		if l.file == nil {
			continue
		}
		var err error
		if file, err = addCopy(file, *l.file, c.members[i]); err != nil {
			return Entry{}, err
		}
	}
	return *cmp.Or(file, picked.file), nil
}

// addCopy makes one entry of a file's copies, which must come in the order of their servers.
func addCopy(file *Entry, other Entry, at webDAV) (*Entry, error) {
	switch {
	case file == nil:
		other.Copies = []Source{at}
		if number := other.Numbers[""]; at.inCluster {
			other.Numbers = map[string]uint64{at.base.Host: number}
		}
		return &other, nil
	case file.Size != other.Size:
		return nil, fmt.Errorf("%q %w: it has %d bytes on %s, and %d in another copy", file.Path, ErrInvalid, other.Size, at.base.Host, file.Size)
	}
	file.Copies, file.Settle, file.Weak = append(file.Copies, at), max(file.Settle, other.Settle), file.Weak || other.Weak
	file.OtherInodes = append(file.OtherInodes, other.Inode)
	if at.inCluster {
		file.Numbers[at.base.Host] = other.Numbers[""]
	}
	file.Mark = stamp(fmt.Sprint(file.Mark, other.Stamp, other.Mark))
	return file, nil
}

func (d webDAV) member(address string) webDAV {
	s := *d.server
	s.base.Host = address
	if scheme := d.memberScheme.Load(); scheme != nil && !d.access.HasToken() { // a token never goes from https to http
		s.base.Scheme = *scheme
	}
	d.server, d.xrootPort, d.inCluster = &s, "", true
	return d
}

func (d webDAV) xrootAddress(u *url.URL) string {
	return net.JoinHostPort(u.Hostname(), cmp.Or(d.xrootPort, u.Port(), "1094"))
}

func (d webDAV) xrootPath(name string) string { return path.Clean(d.url(name).Path) }

// A place is a data server, as its manager sees it.
type place struct {
	down   bool
	shared bool // it stands for others that have the same file system
}

// dataServers returns the servers below a manager that export a path, or with no path all of them, by address.
func (d webDAV) dataServers(ctx context.Context, manager, path string, level int) (map[string]place, error) {
	if level > xrootLevels {
		return nil, errors.New("its managers refer to each other in a circle")
	}
	places, err := d.xroot.locate(ctx, manager, path, xrootLocateAll|xrootLocateDistinct)
	var every []string
	if err == nil {
		every, err = d.xroot.locate(ctx, manager, path, xrootLocateAll)
	}
	if err != nil {
		return nil, fmt.Errorf("ask %s over xroot for its data servers: %w", manager, err)
	}
	servers := map[string]place{}
	for _, p := range places {
		if len(p) < 3 {
			return nil, fmt.Errorf("%s names the server %q", manager, p)
		}
		address := p[2:] // after a letter for its kind, and one for its access
		if host, port, _ := net.SplitHostPort(address); strings.HasPrefix(host, "::") && net.ParseIP(host[2:]).To4() != nil {
			address = net.JoinHostPort(host[2:], port) // its way to write IPv4
		}
		switch p[0] {
		case 'm':
			return nil, fmt.Errorf("%s is down", address)
		case 'S', 's':
			servers[address] = place{down: p[0] != 'S', shared: len(places) == 1 && len(every) > 1}
			continue
		}
		below, err := d.dataServers(ctx, address, path, level+1)
		if err != nil {
			return nil, err
		}
		maps.Copy(servers, below)
	}
	return servers, nil
}

// volumes implements backend.
func (d webDAV) volumes(ctx context.Context, name string, below bool) ([]volume, error) {
	if !d.xrootd.Load() {
		return []volume{d}, nil
	}
	manager, err := d.xroot.isManager(ctx, d.xrootAddress(&d.base))
	if err != nil {
		return nil, unproven(name, "%s", d.needsXroot(err).Error())
	} else if !manager {
		return []volume{d}, nil
	}
	c, err := d.survey(ctx, name, &d.base)
	if below && len(c.deeper) > 0 {
		c.doubt = unproven(name, "only folders in it are exported; name those")
	}
	if err = cmp.Or(err, c.lost); err == nil && below {
		err = c.doubt
	}
	var volumes []volume
	for _, m := range c.members {
		volumes = append(volumes, m)
	}
	return volumes, err
}
