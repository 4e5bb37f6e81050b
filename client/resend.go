package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/condor"
)

// sentFiles is what a task was sent, with the changes of its retries.
type sentFiles struct {
	spec    *api.TaskSpec
	object  string // that holds the bundle
	base    *storedTree
	loose   map[string]entry           // those of a tar file
	entries map[string]*filetree.Entry // all of either, by name
}

// readSent fetches the list of a task's sent files.
func (c *Client) readSent(ctx context.Context, task uint64) (*sentFiles, error) {
	shown, err := c.Tasks.Show(ctx, &api.ShowRequest{Task: task})
	if err != nil {
		return nil, err
	}
	bundle := shown.GetBundle()
	s := &sentFiles{spec: shown.GetSpec(), object: bundle.GetStored().GetObject(), entries: map[string]*filetree.Entry{}}
	if bundle == nil {
		return s, nil
	}
	name := bundle.GetManifest().GetMembers()[0].GetName() // the grid takes no bundle without its one member
	contents, err := c.storesAt(shown.GetStores()).Contents(ctx, shown.GetBundleCapability(), bundle.GetStored(), name)
	if errors.Is(err, storeclient.ErrGone) { // as after a restore of a removed task; only sending its files again can help
		return s, nil
	} else if err != nil {
		return nil, storeError(err)
	}
	if strings.HasSuffix(name, filetree.Suffix) {
		index, err := filetree.Decode(contents[name], len(bundle.GetPacks()), softwareLimits())
		s.base = &storedTree{index, bundle.GetPacks()}
		for _, e := range index.GetEntries() {
			s.entries[e.Path()] = e
		}
		return s, err
	}
	if err := s.readTar(ctx, contents[name]); err != nil {
		return nil, fmt.Errorf("read the files that were sent before: %w", err)
	}
	return s, nil
}

// readTar reads the archive twice, since a scan leaves its chunks in the entries that it is given.
func (s *sentFiles) readTar(ctx context.Context, archive []byte) (err error) {
	if s.loose, err = fromTar(archive); err != nil {
		return err
	}
	scanned, _ := fromTar(archive)
	sources, _, err := (&tree{entries: scanned}).scan(ctx)
	for _, source := range sources {
		s.entries[source.Path()] = source.Entry
	}
	return err
}

func (s *sentFiles) has(name string) bool { return s.entries[name] != nil }

func (s *sentFiles) isFolder(name string) bool {
	return s.entries[name].GetKind() == filetree.Entry_KIND_FOLDER
}

// contents is a text that differs whenever what lies at a name does.
func (s *sentFiles) contents(name string, dated bool) string {
	names := []string{name}
	if s.isFolder(name) {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(s.entries)), func(n string) bool { return !strings.HasPrefix(n+"/", name+"/") })
	}
	var text strings.Builder
	for _, n := range names {
		if e := s.entries[n]; e != nil {
			fmt.Fprintf(&text, "%q %d %q", n[len(name):], e.GetKind(), e.GetTarget())
			for _, chunk := range e.GetChunks() {
				fmt.Fprintf(&text, " %x", chunk.GetHash())
			}
			if dated && e.IsFile() {
				fmt.Fprint(&text, " ", e.GetModifiedNs())
			}
		}
	}
	return text.String()
}

// A resending is new files, each under its name among those that a task has.
type resending struct {
	*sentFiles
	files []File
	notes []string
}

// resend names files for a retry of a task, or for a merge of it that has a command.
func (c *Client) resend(ctx context.Context, task uint64, send []File, merge []string) (*resending, error) {
	sent, err := c.readSent(ctx, task)
	if err != nil {
		return nil, err
	}
	program := sent.spec.GetProgram()
	p := placer{sentFiles: sent, command: merge}
	if merge == nil {
		p.command, p.condor = slices.Concat(program.GetCommand(), program.GetMerge()), slices.Contains(program.GetCommand(), condor.RunnerPath)
	}
	if merge == nil && !p.condor && sent.spec.GetCount() == 0 && len(sent.spec.GetDatasets()) == 0 {
		args, err := c.argsSpelling(ctx, task, send)
		if err != nil {
			return nil, err
		}
		p.command = append(p.command, args...)
	}
	return p.resending(send)
}

// resending gives each new file its names.
func (p placer) resending(send []File) (_ *resending, err error) {
	r := &resending{sentFiles: p.sentFiles}
	var unnamed []File
	for _, f := range send {
		names, named := []string{f.name()}, f.Name != ""
		if !named {
			if names, err = p.placeAmong(f.Path, send); err != nil {
				return nil, invalid(err)
			}
		}
		for _, name := range names {
			f.Name = name
			r.files, r.notes = append(r.files, f), append(r.notes, r.describe(f))
			if !named {
				unnamed = append(unnamed, f)
			}
		}
	}
	for _, f := range unnamed {
		if err := r.checkCopies(f, p.spells); err != nil {
			return nil, invalid(err)
		}
	}
	return r, nil
}

// argsSpelling returns, for each path that a task's listed jobs spell out, one argument that does.
func (c *Client) argsSpelling(ctx context.Context, task uint64, send []File) (args []string, _ error) {
	for _, f := range send {
		typed := localpath.Clean(f.Path)
		if f.Name != "" || !filepath.IsLocal(typed) || !strings.Contains(typed, "/") {
			continue
		}
	pages:
		for from := new(uint32); from != nil; {
			page, err := c.Tasks.Jobs(ctx, &api.JobsRequest{Task: task, From: *from, Search: strings.ToValidUTF8(typed, " "), WithoutInputs: true})
			if err != nil {
				return nil, err
			}
			for _, job := range page.GetJobs() {
				if i := slices.IndexFunc(job.GetArgs(), func(arg string) bool { return strings.Contains(arg, typed) }); i >= 0 {
					args = append(args, job.GetArgs()[i])
					break pages
				}
			}
			from = page.Next
		}
	}
	return args, nil
}

func (r *resending) describe(f File) string {
	switch {
	case f.Name == ".":
		return fmt.Sprintf("What is in %s replaces whatever has the same names.", f.Path)
	case r.has(f.Name):
		return fmt.Sprintf("%s replaces %s.", f.Path, strings.TrimPrefix(f.Name, condor.HereDir))
	}
	return fmt.Sprintf("%s is new, and arrives as %s.", f.Path, strings.TrimPrefix(f.Name, condor.HereDir))
}

// gather lists the new files, and the task's that they leave as they were.
func (r *resending) gather(imagePath string) (*attachments, error) {
	if err := r.checkFolders(); err != nil {
		return nil, invalid(err)
	}
	l, err := gatherOver(r.entries, r.files, imagePath)
	if err != nil {
		return nil, invalid(err)
	}
	if l.bundle == nil {
		l.bundle = &tree{entries: map[string]entry{}}
	}
	if err := r.checkLinkedFolders(l.bundle); err != nil {
		return nil, invalid(err)
	}
	l.base = r.base
	kept := maps.Clone(r.loose)
	maps.DeleteFunc(kept, func(name string, _ entry) bool { return l.bundle.covers(name) })
	for name, e := range kept {
		l.bundle.entries[name], l.bundle.bytes = e, l.bundle.bytes+e.size
	}
	return l, nil
}

// retryWith sends a retry with new files, and then passes those on to the merges that wait for its task.
func (c *Client) retryWith(ctx context.Context, req *api.ControlRequest, r *resending) (*api.ControlResponse, error) {
	local, err := r.gather("")
	if err != nil {
		return nil, err
	}
	// A retry has its task's readers, who need not be the caller's.
	sender := &sending{Client: c, private: r.spec.GetPrivate(), afresh: true}
	defer sender.giveBack(ctx)
	if req.Bundle, _, err = sender.send(ctx, local, ""); err != nil {
		return nil, err
	}
	req.LaidOver = &r.object
	resp, err := c.control(ctx, req)
	if err != nil {
		return nil, err
	}
	c.note(r.notes...)
	for _, merge := range resp.GetMerges() {
		passed, err := c.passOn(ctx, r, resp.GetRetryTask(), merge)
		resp.Warnings = append(resp.Warnings, passed.GetWarnings()...)
		if err != nil {
			resp.Warnings = append(resp.Warnings, fmt.Sprintf("merge %d may lack the new files, and will then fail when it starts: %s", merge, message(err)))
		}
	}
	return resp, nil
}

// passOn gives a waiting merge those of a retry's files of which it has no version of its own.
func (c *Client) passOn(ctx context.Context, from *resending, retry, merge uint64) (*api.ControlResponse, error) {
	sent, err := c.readSent(ctx, merge)
	if err != nil {
		return nil, err
	}
	files, err := from.spread(sent)
	if err != nil {
		return nil, err
	}
	r := &resending{sentFiles: sent, notes: []string{fmt.Sprintf("Merge %d, which waits, gets the new files too.", merge)}}
	for _, f := range files {
		switch {
		case sent.contents(f.Name, false) == from.contents(f.Name, false):
			r.files = append(r.files, f)
		case sent.isFolder(f.Name):
			return nil, fmt.Errorf("it has files of its own in %s", f.Name)
		default:
			r.notes = append(r.notes, fmt.Sprintf("Merge %d keeps its own %s.", merge, f.Name))
		}
	}
	return c.retryWith(ctx, &api.ControlRequest{Action: "retry", Task: merge, Follows: retry}, r)
}

// spread replaces each folder whose contents arrive at the top with those contents, less the links that a merge has as they are.
func (r *resending) spread(merge *sentFiles) (named []File, _ error) {
	for _, f := range r.files {
		if f.Name != "." {
			named = append(named, f)
			continue
		}
		children, err := os.ReadDir(f.Path)
		if err != nil {
			return nil, err
		}
		for _, child := range children {
			local := localpath.From(f.Path, child.Name())
			if target, err := os.Readlink(local); err != nil || target != string(merge.entries[child.Name()].GetTarget()) {
				named = append(named, File{Path: local, Name: child.Name()})
			}
		}
	}
	return named, nil
}
