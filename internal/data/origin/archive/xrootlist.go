package archive

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"
)

// XRootD's PROPFIND leaves out each name that it cannot stat, and describes a file by its size and a date that copies
// keep. Its own protocol gives the rest.

// xrootFile is what a stat says.
type xrootFile struct {
	id      string // its inode and device
	inode   uint64
	folder  bool
	special bool  // a pipe or a device
	changed int64 // in seconds; 0 if the server does not tell
}

func parseStat(line string) (f xrootFile) {
	const folderFlag, otherFlag = 2, 4
	words := strings.Fields(line) // the id, size, flags, and times of modification and change
	number := func(i int) (n int64) {
		if i < len(words) {
			n, _ = strconv.ParseInt(words[i], 10, 64)
		}
		return n
	}
	// The lower half is the device, whose number may change at a restart.
	return xrootFile{id: fmt.Sprint(number(0)), inode: uint64(number(0)) >> 32, folder: number(2)&folderFlag != 0, special: number(2)&otherFlag != 0, changed: number(4)}
}

// describe adds to a file's entry what tells it from another of the same size and date.
func (f xrootFile) describe(e *Entry, host string) {
	if f.changed == 0 {
		return
	}
	e.Mark, e.Weak = stamp(fmt.Sprint(f.inode, f.changed)), false
	e.Settle = settle(time.Unix(f.changed, 0), time.Second)
	if f.inode != 0 {
		e.Inode, e.Numbers = stamp(host, f.id, fmt.Sprint(e.Size, e.Stamp, f.changed)), map[string]uint64{"": f.inode}
	}
}

func (d webDAV) needsXroot(err error) error {
	return fmt.Errorf("%s is XRootD, whose folders can be trusted only over its own protocol (if that has another port, add ?xroot-port= to the archive's URL): %w", d.base.Host, err)
}

// look is propfind, completed if the server is XRootD.
func (d webDAV) look(ctx context.Context, name string, u *url.URL) (davListing, error) {
	l, err := d.propfind(ctx, name, u)
	if err != nil {
		return l, err
	}
	return d.complete(ctx, name, l)
}

func (d webDAV) complete(ctx context.Context, name string, l davListing) (davListing, error) {
	if !l.xrootd {
		return l, nil
	}
	address, full := d.xrootAddress(l.at), path.Clean(l.at.Path)
	if l.file != nil {
		if f, err := d.xroot.glance(ctx, address, full); err == nil { // or else its stamp stays weak
			f.describe(l.file, address)
		}
		return l, nil
	}
	names, err := d.xroot.names(ctx, address, full)
	if err == nil && len(l.unlisted(names)) > 0 {
		l, err = d.listAgain(ctx, name, l.at, names)
	}
	var stats map[string]xrootFile
	if err == nil {
		stats, err = d.xroot.stats(ctx, address, full)
	}
	switch {
	case errors.Is(err, ErrMissing):
		return l, vanished(name)
	case errors.Is(err, errNoXroot):
		return l, fmt.Errorf("the folder %q %w: %w", name, ErrInvalid, d.needsXroot(err))
	case err != nil:
		return l, err
	}
	folder, _ := d.xroot.glance(ctx, address, full)
	files := l.files[:0]
	for _, file := range l.files {
		f := stats[path.Base(file.Path)]
		if f.id == folder.id { // a storage system that has no inodes
			f.inode = 0
		}
		f.describe(&file, address)
		if !f.special {
			files = append(files, file)
		}
	}
	l.files = files
	return l, nil
}

// listAgain tells a name that PROPFIND cannot stat from one that was made or removed meanwhile.
func (d webDAV) listAgain(ctx context.Context, name string, at *url.URL, before map[string]bool) (davListing, error) {
	l, err := d.propfind(ctx, name, d.url(name+"/"))
	if err != nil {
		return l, err
	}
	after, err := d.xroot.names(ctx, d.xrootAddress(at), path.Clean(at.Path))
	for _, child := range l.unlisted(before) {
		if after[child] {
			return l, fmt.Errorf("%q %w: %s has it, but cannot look at it: it is a broken link, or lies on a disk that is not mounted or in a closed folder", path.Join(name, child), ErrInvalid, at.Host)
		}
	}
	return l, err
}

// unlisted returns those of a folder's names that the listing lacks.
func (l davListing) unlisted(names map[string]bool) (lacking []string) {
	listed := l.names()
	for name := range names {
		if !listed[name] {
			lacking = append(lacking, name)
		}
	}
	return lacking
}

func (c *xrootClient) names(ctx context.Context, address, folder string) (map[string]bool, error) {
	answer, err := c.ask(ctx, address, xrootDirlist, nil, folder)
	names := map[string]bool{}
	for name := range strings.SplitSeq(answer, "\n") {
		if name != "" && name != "." && name != ".." {
			names[name] = true
		}
	}
	return names, err
}

func (c *xrootClient) stats(ctx context.Context, address, folder string) (map[string]xrootFile, error) {
	answer, err := c.ask(ctx, address, xrootDirlist, []byte{15: xrootWithStats}, folder)
	stats := map[string]xrootFile{}
	// Names and their figures alternate. A server that gives no figures does not begin with ".".
	for lines := strings.Split(answer, "\n"); len(lines) >= 2 && strings.HasPrefix(answer, ".\n"); lines = lines[2:] {
		stats[lines[0]] = parseStat(lines[1])
	}
	return stats, err
}

// glance is a stat that a caller can do without, so it does not wait again for a server that has just been silent.
func (c *xrootClient) glance(ctx context.Context, address, name string) (xrootFile, error) {
	if at, ok := c.silent.Load(address); ok && time.Since(at.(time.Time)) < xrootRest {
		return xrootFile{}, errNoXroot
	}
	brief, cancel := context.WithTimeout(ctx, xrootGreeting)
	defer cancel()
	answer, err := c.ask(brief, address, xrootStat, nil, name)
	if deadline, _ := brief.Deadline(); err != nil && ctx.Err() == nil && !time.Now().Before(deadline) {
		c.silent.Store(address, time.Now())
	}
	return parseStat(answer), err
}

// entries implements volume.
func (d webDAV) entries(ctx context.Context, folder string) (map[string]bool, error) {
	if d.xrootd.Load() {
		address := d.xrootAddress(&d.base)
		names, err := d.xroot.names(ctx, address, d.xrootPath(folder))
		if err != nil && !errors.Is(err, ErrMissing) {
			if f, statErr := d.xroot.glance(ctx, address, d.xrootPath(folder)); statErr == nil && !f.folder {
				return nil, errNotFolder
			}
		}
		return names, err
	}
	l, err := d.propfind(ctx, folder, d.url(folder))
	switch _, refused := errors.AsType[unlisted](err); {
	case refused:
		return nil, errUnlisted
	case l.xrootd:
		return nil, fmt.Errorf("%s turns out to be XRootD, and must be asked again", d)
	case l.file != nil:
		return nil, errNotFolder
	}
	return l.names(), err
}
