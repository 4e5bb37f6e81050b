package sandbox

import (
	"cmp"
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

// A siteLedger writes each name that a program has used in some folders, once, and a zero byte after it.
// A folder that was listed ends in a slash, and an empty name says that some may have been missed.
type siteLedger struct {
	folders []string
	pipe    *os.File
	written map[string]bool
}

func (l siteLedger) has(path string) bool {
	return slices.ContainsFunc(l.folders, func(folder string) bool { return within(path, folder) })
}

func (l siteLedger) passed(w trace.Way) {
	for _, link := range w.Links {
		if l.has(link.At) || l.has(filepath.Join(link.At, link.Rest)) { // a folder's own name may have a link in it
			l.write(link.At)
		}
	}
	switch {
	case w.Unknown != "", w.Layer && (l.has(w.End) || slices.ContainsFunc(l.folders, func(folder string) bool { return within(folder, w.End) })):
		l.write("")
	case !l.has(w.End):
	case w.Opened && !l.written[w.End] && identify(w.End) != (fileID{}): // it came by links that the walk has not seen
		l.write("")
	case w.Listed:
		l.write(w.End + "/")
	default:
		l.write(w.End)
	}
}

func (l siteLedger) write(name string) {
	if !l.written[name] {
		l.written[name] = true
		_, _ = l.pipe.WriteString(name + "\x00") // it fails only once the pilot has given the run up
	}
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
func (c *Sandbox) SiteLookups() (names []string, began time.Time, complete bool) {
	l := cmp.Or(c.lookups.Load(), &lookups{})
	l.mu.Lock()
	defer l.mu.Unlock()
	own := slices.AppendSeq([]string{c.dir}, maps.Keys(c.tenant.Software))
	for record := range strings.SplitAfterSeq(string(l.records), "\x00") {
		name, whole := strings.CutSuffix(record, "\x00")
		if whole && !slices.ContainsFunc(own, func(folder string) bool { return within(filepath.Clean(name), folder) }) {
			names = append(names, name)
		}
	}
	return names, l.began, !slices.Contains(names, "")
}
