package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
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
	key, err := c.pathKey(ctx)
	if err != nil {
		return nil, err
	}
	if strings.HasSuffix(name, filetree.Suffix) {
		index, err := filetree.Decode(contents[name], len(bundle.GetPacks()), softwareLimits())
		s.base = &storedTree{index, bundle.GetPacks()}
		for _, e := range index.GetEntries() {
			s.entries[e.Path()] = e
		}
		key.revealAll(s.entries)
		return s, err
	}
	if err := s.readTar(ctx, contents[name]); err != nil {
		return nil, fmt.Errorf("read the files that were sent before: %w", err)
	}
	key.revealAll(s.entries)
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

// resend names files for a retry of a task, or for a merge of it that has a command.
func (c *Client) resend(ctx context.Context, task uint64, send []File, merge []string) (*resending, error) {
	sent, err := c.readSent(ctx, task)
	if err != nil {
		return nil, err
	}
	command := merge
	if program := sent.spec.GetProgram(); merge == nil {
		command = slices.Concat(program.GetCommand(), program.GetMerge())
	}
	if merge == nil && !slices.Contains(command, condor.RunnerPath) && sent.spec.GetCount() == 0 && len(sent.spec.GetDatasets()) == 0 {
		args, err := c.argsSpelling(ctx, task, send)
		if err != nil {
			return nil, err
		}
		command = append(command, args...)
	}
	r, err := newResending(sent, command, send)
	if err != nil {
		return nil, invalid(err)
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

// sent lists the new files and folders. One that tess has named is left out if it arrives with another.
func (r *resending) sent() (files []File) {
	for _, name := range slices.Sorted(maps.Keys(r.files)) {
		if f := r.files[name]; r.named[name] || name == "." || r.rootOf(name) == name || r.comesFrom(name) != physical(f.Path) {
			files = append(files, f)
		}
	}
	return files
}

// comesFrom returns the path, with no link in it, from which a name that is replaced will be read.
func (r *resending) comesFrom(name string) string {
	root := r.rootOf(name)
	rest, _ := filepath.Rel(root, name)
	return physical(localpath.From(r.files[root].Path, rest))
}

// roots lists the task's outermost folders that stay what they are, so that a new link may lead into them.
// One that is a link here and is sent again may arrive as such.
func (r *resending) roots() (roots []File) {
	for _, o := range r.origins.all {
		outermost := r.origins.folders[o.real] != nil && !isInput(o.name) && !slices.Contains(r.origins.names(o.real), o.name)
		if outermost && (!r.replaces(o.name) || o.slot == o.real && r.comesFrom(o.name) == o.real) {
			roots = append(roots, File{Path: o.real, Name: o.name})
		}
	}
	return roots
}

func (r *resending) describe() (notes []string) {
	const most = 20
	files := r.sent()
	for _, f := range files[:min(len(files), most)] {
		switch name := strings.TrimPrefix(f.name(), condor.HereDir); {
		case name == ".":
			notes = append(notes, fmt.Sprintf("What is in %s replaces whatever has the same names.", f.Path))
		case r.has(f.name()):
			notes = append(notes, fmt.Sprintf("%s replaces %s.", f.Path, name))
		default:
			notes = append(notes, fmt.Sprintf("%s is new, and arrives as %s.", f.Path, name))
		}
	}
	if len(files) > most {
		notes = append(notes, fmt.Sprintf("So do %d more.", len(files)-most))
	}
	return notes
}

// incoming lists the new files. What their links lead to is sent again too, wherever the task has it.
func (r *resending) incoming(imagePath string) (*attachments, error) {
	for {
		l, err := gatherOver(tree{earlier: r.entries, roots: r.roots(), inFolder: r.links}, r.sent(), imagePath)
		if err != nil {
			return nil, err
		}
		before := len(r.files)
		for _, e := range l.bundle.sorted() {
			if _, err := os.Readlink(e.Local); err != nil || physical(e.Local) == "" {
				continue
			}
			real := physical(e.Local)
			r.refresh(real)
			for _, name := range r.origins.names(real) {
				if e.GetTarget() != nil && !r.replaces(name) {
					r.files[name] = File{Path: real, Name: name}
				}
			}
		}
		if len(r.files) == before {
			r.notes = r.describe()
			return l, cmp.Or(r.checkFolders(), r.checkCopies(l.bundle))
		}
	}
}

// gather lists the new files, and the task's that they leave as they were.
func (r *resending) gather(imagePath string) (*attachments, error) {
	l, err := r.incoming(imagePath)
	if err != nil {
		return nil, invalid(err)
	}
	r.keepRest(l)
	return l, nil
}

// keepRest adds to new files those of the task's that they do not cover.
func (s *sentFiles) keepRest(l *attachments) {
	l.base, l.bundle.earlier = s.base, s.entries
	kept := maps.Clone(s.loose)
	maps.DeleteFunc(kept, func(name string, _ entry) bool { return l.bundle.covers(name) })
	for name, e := range kept {
		l.bundle.entries[name], l.bundle.bytes = e, l.bundle.bytes+e.size
	}
}

// retryWith sends a retry with new files, and then passes those on to the merges that wait for its task.
func (c *Client) retryWith(ctx context.Context, req *api.ControlRequest, r *resending) (*api.ControlResponse, error) {
	local, err := r.incoming("")
	if err != nil {
		return nil, invalid(err)
	}
	if err := r.checkMapped(local.bundle); err != nil {
		return nil, invalid(err)
	}
	return c.layOver(ctx, req, r.sentFiles, local.bundle, r.notes)
}

func (c *Client) layOver(ctx context.Context, req *api.ControlRequest, sent *sentFiles, incoming *tree, notes []string) (_ *api.ControlResponse, err error) {
	local := &attachments{bundle: incoming.clone()}
	sent.keepRest(local)
	// A retry has its task's readers, who need not be the caller's.
	sender := &sending{Client: c, private: sent.spec.GetPrivate(), afresh: true}
	defer sender.giveBack(ctx)
	if req.Bundle, _, err = sender.send(ctx, local, ""); err != nil {
		return nil, err
	}
	req.LaidOver = &sent.object
	resp, err := c.control(ctx, req)
	if err != nil {
		return nil, err
	}
	c.note(notes...)
	for _, merge := range resp.GetMerges() {
		passed, err := c.passOn(ctx, sent, incoming.clone(), resp.GetRetryTask(), merge)
		resp.Warnings = append(resp.Warnings, passed.GetWarnings()...)
		if err != nil {
			resp.Warnings = append(resp.Warnings, fmt.Sprintf("merge %d may lack the new files, and will then fail when it starts: %s", merge, message(err)))
		}
	}
	return resp, nil
}

// passOn gives a waiting merge those of a retry's files of which it has no version of its own.
func (c *Client) passOn(ctx context.Context, from *sentFiles, incoming *tree, retry, merge uint64) (*api.ControlResponse, error) {
	sent, err := c.readSent(ctx, merge)
	if err != nil {
		return nil, err
	}
	own, err := sent.dropOwn(from, incoming)
	if err != nil {
		return nil, err
	}
	notes := []string{fmt.Sprintf("Merge %d, which waits, gets the new files too.", merge)}
	for _, name := range own {
		notes = append(notes, fmt.Sprintf("Merge %d keeps its own %s.", merge, name))
	}
	return c.layOver(ctx, &api.ControlRequest{Action: "retry", Task: merge, Follows: retry}, sent, incoming, notes)
}

// dropOwn takes out of a task's new files those in whose place this merge was sent its own, and lists them.
func (s *sentFiles) dropOwn(task *sentFiles, incoming *tree) (own []string, _ error) {
	for _, e := range incoming.sorted() {
		name := e.Path()
		if incoming.has(path.Dir(name)) {
			continue
		} else if above := s.blocks(name); above != "" {
			return nil, fmt.Errorf("it has its own %s, which is no folder", above)
		} else if s.contents(name, false) == task.contents(name, false) {
			continue
		}
		// Without an origin it may be a copy that an older tess made of the task's link.
		if s.isFolder(name) && (task.isFolder(name) || s.entries[name].GetOrigin() == nil) {
			return nil, fmt.Errorf("it has files of its own in %s", name)
		}
		own = append(own, name)
	}
	for _, name := range own {
		maps.DeleteFunc(incoming.entries, func(other string, _ entry) bool { return strings.HasPrefix(other+"/", name+"/") })
	}
	return own, nil
}
