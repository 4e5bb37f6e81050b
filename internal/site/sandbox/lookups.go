package sandbox

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/tess/internal/site/trace"
)

// What a program makes may depend on a library in the site's own folders, so its supervisor tells the pilot which names it looks up there.

// siteFolders are those folders, as programs know them.
func (c *Sandbox) siteFolders() (folders []string) {
	for _, m := range c.host {
		if m.Shared && slices.Contains(c.owner.shared, m.name) {
			folders = append(folders, m.Target)
		}
	}
	if c.NotesSystem {
		folders = append(folders, "/usr", "/bin", "/sbin", "/lib", "/lib64")
	}
	return append(folders, c.owner.shared...)
}

// SiteMounts are the folders that the site shows to the sandbox's programs, as the pilot knows them.
func (c *Sandbox) SiteMounts() []string {
	return slices.AppendSeq(slices.Clone(c.owner.shared), maps.Values(c.tenant.Mounts))
}

// ShowsSite reports whether the site has chosen any folders to show.
func (c *Sandbox) ShowsSite() bool { return len(c.owner.shared) > 0 }

// A siteLedger passes on the records of a ledger that lie in some folders.
type siteLedger struct {
	folders []string
	pipe    *os.File
	links   map[string]string // that the program has made, and where each leads
}

func (l siteLedger) linked(link, target string) {
	l.links[filepath.Clean(link)] = l.behindLinks(target)
}

func (l siteLedger) behindLinks(path string) string {
	clean := filepath.Clean(path)
	for at := clean; len(at) > 1 && len(l.links) > 0; at = filepath.Dir(at) {
		if target, isLink := l.links[at]; isLink {
			return target + clean[len(at):]
		}
	}
	return path
}

func (l siteLedger) Write(record []byte) (int, error) {
	path, _ := trace.Listed(record)
	path = l.behindLinks(path)
	if clean := filepath.Clean(path); slices.ContainsFunc(l.folders, func(folder string) bool { return within(clean, folder) }) {
		_, _ = fmt.Fprintf(l.pipe, "%c%s\x00", record[0], path) // it fails only once the pilot has given the run up
	}
	return len(record), nil
}

// lookups is the pilot's end of that, for one program. It is safe for concurrent use.
type lookups struct {
	began time.Time

	mu      sync.Mutex
	records []byte
}

func (l *lookups) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.records = append(l.records, p...)
	return len(p), nil
}

// SiteLookups returns the names that the last program has looked up in the site's folders, as far as it was traced, and when it
// started. The name of a folder that it has listed ends in a slash. During Run, it must follow Flush.
func (c *Sandbox) SiteLookups() (names []string, began time.Time) {
	l := cmp.Or(c.lookups.Load(), &lookups{})
	l.mu.Lock()
	defer l.mu.Unlock()
	own := slices.AppendSeq([]string{c.dir}, maps.Keys(c.tenant.Software))
	for record := range bytes.SplitAfterSeq(l.records, []byte{0}) {
		path, listed := trace.Listed(record)
		if !bytes.HasSuffix(record, []byte{0}) || slices.ContainsFunc(own, func(folder string) bool { return within(filepath.Clean(path), folder) }) {
			continue
		}
		if path = strings.TrimRight(path, "/"); listed {
			path += "/"
		}
		names = append(names, path)
	}
	return names, l.began
}
