package earlier

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.org/tess/internal/site/job/saves"
)

// No key covers a site's own libraries. So a job notes which of their names it has looked up, and what was there.
// Its steps are reused only on a machine where each name still leads to a file of that size and date, or to nothing as it did.

// NoteSite returns how some names are now. It fails if a file has changed since a time, since a program may have read either version.
// A name that ends in a slash stands for a folder's list of names.
func NoteSite(names []string, since time.Time) (saves.SiteFiles, error) {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // none of these can fail
	_, _ = io.WriteString(w, strings.Join(names, "\x00"))
	_ = w.Close()
	digest, err := digestOf(names, since)
	return saves.SiteFiles{Names: packed.Bytes(), Digest: digest}, err
}

// SameSite reports whether this machine has the names as they were noted.
func SameSite(noted []saves.SiteFiles) bool {
	const most = 64 << 20
	return !slices.ContainsFunc(noted, func(s saves.SiteFiles) bool {
		names, unread := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(s.Names)), most))
		digest, err := digestOf(strings.Split(string(names), "\x00"), time.Time{})
		return unread != nil || err != nil || !bytes.Equal(digest, s.Digest)
	})
}

// pythonCache is a folder that comes and goes, and changes no result.
const pythonCache = "__pycache__"

func digestOf(names []string, since time.Time) ([]byte, error) {
	h := sha256.New()
	way := ways{digest: h, since: since, seen: map[string]bool{}}
	for _, name := range names {
		if strings.Contains(name, pythonCache) {
			continue
		}
		if err := way.to(name); err != nil {
			return nil, err
		}
		info, err := os.Stat(name)
		var entries []fs.DirEntry
		if err == nil && strings.HasSuffix(name, "/") {
			entries, err = os.ReadDir(name)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
			fmt.Fprintln(h, "nothing")
		case err != nil:
			return nil, err
		case !info.Mode().IsRegular():
			for _, entry := range entries {
				if entry.Name() != pythonCache {
					fmt.Fprint(h, entry.Name(), "/")
				}
			}
			fmt.Fprintln(h, info.Mode().Type())
		default:
			fmt.Fprintln(h, info.Size(), info.ModTime().UnixNano())
		}
	}
	return h.Sum(nil), nil
}

// ways adds to a digest the links by which names are reached. A program that has entered a folder knows its files by other names.
type ways struct {
	digest io.Writer
	since  time.Time
	seen   map[string]bool
}

// to fails if anything on the way to a name has been written, replaced or moved since.
func (w ways) to(name string) error {
	for name = strings.TrimRight(name, "/"); strings.HasPrefix(name, "/") && !w.seen[name]; name = name[:strings.LastIndexByte(name, '/')] {
		w.seen[name] = true
		info, err := os.Lstat(name)
		if err != nil {
			continue // the look at the whole name tells
		}
		changed := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
		if gained := info.IsDir() && changed.Equal(info.ModTime()); !w.since.IsZero() && changed.After(w.since) && !gained {
			return fmt.Errorf("%s changed during the run", name)
		}
		if info.Mode()&fs.ModeSymlink == 0 {
			continue
		}
		target, _ := os.Readlink(name) // likewise
		if fmt.Fprintf(w.digest, "%q\n", target); !filepath.IsAbs(target) {
			dir, _ := filepath.EvalSymlinks(name[:strings.LastIndexByte(name, '/')+1])
			target = dir + "/" + target
		}
		if err := w.to(target); err != nil {
			return err
		}
	}
	return nil
}

// site returns what all of a job's runs have noted, each note once.
func (x index) site() (all []saves.SiteFiles) {
	for _, run := range x.Runs {
		all = append(all, Unlike(run.Site, all)...)
	}
	return all
}

// Unlike returns the notes that are not among others.
func Unlike(notes, others []saves.SiteFiles) []saves.SiteFiles {
	return slices.DeleteFunc(slices.Clone(notes), func(s saves.SiteFiles) bool {
		return slices.ContainsFunc(others, func(o saves.SiteFiles) bool { return bytes.Equal(s.Digest, o.Digest) && bytes.Equal(s.Names, o.Names) })
	})
}
