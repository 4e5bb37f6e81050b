package datasets

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/platform/auth"
)

// These bound what a user's list can put in a pinned entry.
const (
	mostStamps      = 64
	longestStampKey = 400
)

// A Listing is some or all of the files of a new dataset, in order.
type Listing struct {
	Files     []*api.File
	aliases   []*api.File // further names of its files
	Names     []string    // these two are empty for files that go by their paths
	Variants  []uint32
	Seal      *catalog.Seal
	Private   bool // a source is hidden from some groups, so no others than those of Seal may come to read it
	untrusted bool
	proven    bool // the files are in the archive, and have been through prove
}

// AddDataset implements api.DatasetsHandler.
func (svc *Service) AddDataset(ctx context.Context, req *api.AddDatasetRequest) (*api.Dataset, error) {
	dataset, err := svc.addDataset(ctx, req)
	if req.GetUpload() != nil && (errors.Is(err, record.ErrDenied) || errors.Is(err, record.ErrConflict)) {
		// The name or the key is taken for good. If this fails, the upload goes when it is a day old.
		svc.Front.Note(ctx, "free an upload", svc.Front.Abandon(ctx, uploadKeep(ctx, req)))
	}
	return dataset, err
}

func (svc *Service) addDataset(ctx context.Context, req *api.AddDatasetRequest) (*api.Dataset, error) {
	if req.GetFromTask() != 0 {
		req.FromTasks = append(req.FromTasks, req.GetFromTask())
	}
	if err := cmp.Or(checkAdd(req), svc.Front.CheckDisk()); err != nil {
		return nil, err
	}
	// The log checks this too, but only once the files are registered and an upload is kept.
	caller := auth.Caller(ctx)
	seal, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*catalog.Seal, error) { return svc.beginSeal(ctx, r, req) })
	if err != nil {
		return nil, err
	}
	req.Key = cmp.Or(req.GetKey(), rand.Text())
	l := &Listing{Seal: seal}
	switch {
	case len(req.GetPaths()) > 0:
		ls := svc.newLister(req.GetSkipEmptyFolders())
		defer ls.close()
		if slices.ContainsFunc(req.GetPaths(), isRucio) {
			l.Files, err = ls.listRucio(ctx, req.GetPaths())
		} else {
			l.Files, l.aliases, err = ls.listArchive(ctx, req.GetPaths())
		}
		if err == nil {
			err = svc.prove(ctx, l)
		}
	case len(req.GetFromTasks()) > 0:
		var release func()
		if release, err = svc.Outputs(ctx, req, l); err == nil {
			defer release()
		}
	case req.GetUpload() != nil:
		err = svc.listUpload(ctx, req, l)
	default:
		l.untrusted = !frontend.IsAdmin(caller)
		dropPathsAt(slices.Concat(req.GetFiles(), req.GetAliases()))
		if l.Files, err = svc.listTrusted(req.GetFiles()); err == nil {
			l.aliases, err = svc.listTrusted(req.GetAliases())
		}
		if err == nil {
			err = svc.prove(ctx, l)
		}
	}
	if err != nil {
		return nil, err
	}
	if n := req.GetOffset() + uint64(len(l.Files)); !req.GetMore() && req.GetExpectFiles() > 0 && n != req.GetExpectFiles() {
		return nil, invalid("the dataset would have %d files, and %d are expected: a disk or a data server may be away, or the paths may be wrong", n, req.GetExpectFiles())
	}
	if req.GetMore() {
		return svc.addListing(ctx, req, l)
	}
	var added *api.Dataset
	err = svc.Front.AddVersion(ctx, req.GetName(), catalog.LastVersion, func() (err error) {
		added, err = svc.addListing(ctx, req, l)
		return err
	})
	return added, err
}

func (svc *Service) addListing(ctx context.Context, req *api.AddDatasetRequest, l *Listing) (*api.Dataset, error) {
	svc.rights.RLock()
	defer svc.rights.RUnlock()
	if _, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*Listing, error) { return l, inheritReaders(r, callerOf(ctx), req, l) }); err != nil {
		return nil, err
	}
	return svc.appendListing(ctx, req, l)
}

func checkAdd(req *api.AddDatasetRequest) error {
	chunked, sources := req.GetMore() || req.GetOffset() > 0, 0
	for _, given := range []bool{len(req.GetPaths()) > 0, len(req.GetFiles()) > 0 || chunked, len(req.GetFromTasks()) > 0, req.GetUpload() != nil} {
		if given {
			sources++
		}
	}
	switch {
	case sources > 1:
		return invalid("a dataset comes from only one of paths, a list of files, a task and an upload")
	case len(req.GetAliases()) > 0 && (len(req.GetPaths()) > 0 || len(req.GetFromTasks()) > 0):
		return invalid("aliases can be given only with a list of files or an upload")
	case req.GetExtends() != 0 && len(req.GetFromTasks()) == 0:
		return invalid("a dataset can be extended only with the outputs of tasks")
	case len(req.GetKey()) > frontend.MaxKey || chunked && req.GetKey() == "":
		return invalid("a list sent in parts needs a key, and a key may have at most %d bytes", frontend.MaxKey)
	}
	return cmp.Or(split.CheckDatasetName(req.GetName()), split.CheckMeta(req.GetMeta()))
}

// appendListing logs a page at a time, so that commits go on between them.
func (svc *Service) appendListing(ctx context.Context, req *api.AddDatasetRequest, l *Listing) (*api.Dataset, error) {
	page := func(files []*api.File) *catalog.Append {
		return &catalog.Append{Owner: auth.Caller(ctx).GetName(), Key: req.GetKey(), Name: req.GetName(), Files: files, Untrusted: l.untrusted}
	}
	var commands []*catalog.Command
	for aliases := range slices.Chunk(l.aliases, catalog.PageSize) {
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_Aliases{Aliases: page(aliases)}})
	}
	for from := 0; ; from += catalog.PageSize {
		to := min(from+catalog.PageSize, len(l.Files))
		a := page(l.Files[from:to])
		a.Offset = req.GetOffset() + uint64(from)
		if len(l.Names) > 0 {
			a.Names, a.Variants = l.Names[from:to], l.Variants[from:to]
		}
		if err := svc.Front.Log.View(a.CheckRepeat); err != nil {
			return nil, err
		}
		last := to == len(l.Files)
		if last && !req.GetMore() {
			a.Seal, a.Meta = l.Seal, req.GetMeta()
		}
		command := &catalog.Command{Kind: &catalog.Command_Append{Append: a}}
		if l.proven {
			command.Kind = &catalog.Command_ProvenAppend{ProvenAppend: a}
		}
		if commands = append(commands, command); last {
			result, err := svc.Front.ProposeCatalog(ctx, commands...)
			return (&catalog.Header{Dataset: cmp.Or(result.Dataset, &api.Dataset{}), Seal: a.GetSeal()}).Shown(), err
		}
	}
}

// listTrusted takes a user's word for what the archive holds. An origin checks each file when it is first read.
func (svc *Service) listTrusted(files []*api.File) ([]*api.File, error) {
	directory := svc.Front.Directory()
	for _, f := range files {
		var err error
		if f.Path, err = split.CleanPath(f.GetPath()); err != nil {
			return nil, err
		}
		if f.GetSize() < 0 || f.GetSize() > 1<<50 || f.GetPath() == "." {
			return nil, invalid("%q with a size of %d is not a file", f.GetPath(), f.GetSize())
		}
		for _, origin := range f.GetOrigins() {
			if directory.Node(origin).GetRole() != api.Role_ROLE_ORIGIN {
				return nil, invalid("%q is said to be at %q, which is not an origin: see `tess grid`", f.GetPath(), origin)
			}
		}
		few := len(f.GetStamps()) <= mostStamps
		maps.DeleteFunc(f.Stamps, func(key string, _ uint64) bool {
			known := slices.Contains([]string{"", api.MarkSuffix, api.WeakSuffix}, key[len(api.StampOrigin(key)):]) || api.IsInodeStamp(key) && few && len(key) <= longestStampKey
			return !known || directory.Node(api.StampOrigin(key)) == nil
		})
		f.OtherNames = api.AddOtherNames(nil, f.GetOtherNames()...)
		for i, name := range f.GetOtherNames() {
			if f.OtherNames[i], err = split.CleanPath(name); err != nil {
				return nil, err
			}
		}
		f.Id, f.Hash, f.Object = 0, nil, ""
	}
	return distinct(files)
}

// distinct sorts files by path, and makes one entry of the replicas of each.
func distinct(files []*api.File) ([]*api.File, error) {
	slices.SortStableFunc(files, func(a, b *api.File) int { return cmp.Compare(a.GetPath(), b.GetPath()) })
	out := files[:0]
	for _, f := range files {
		if len(out) == 0 || out[len(out)-1].GetPath() != f.GetPath() {
			out = append(out, f)
			continue
		}
		first := out[len(out)-1]
		if first.GetSize() != f.GetSize() || first.Adler32 != nil && f.Adler32 != nil && first.GetAdler32() != f.GetAdler32() {
			return nil, invalid("%q is listed with two sizes or checksums: %d bytes at %v, and %d bytes at %v",
				f.GetPath(), first.GetSize(), first.GetOrigins(), f.GetSize(), f.GetOrigins())
		}
		catalog.AddOrigins(first, f)
		proto.Merge(first, &api.File{Adler32: f.Adler32, Stamps: f.GetStamps(), Pinned: f.GetPinned()})
		first.OtherNames = api.AddOtherNames(first.GetOtherNames(), f.GetOtherNames()...)
	}
	return out, nil
}

// checkRef bounds the NAME or NAME@VERSION that a command carries.
func checkRef(ref string) error {
	name, version, _ := strings.Cut(ref, "@")
	if len(version) > len("4294967295") {
		return invalid("the version is too long")
	}
	return split.CheckDatasetName(name)
}

// RemoveDataset implements api.DatasetsHandler.
func (svc *Service) RemoveDataset(ctx context.Context, req *api.RemoveDatasetRequest) (*api.Dataset, error) {
	if err := checkRef(req.GetName()); err != nil {
		return nil, err
	}
	if len(req.GetKey()) > frontend.MaxKey {
		return nil, invalid("the key is too long")
	}
	if err := svc.awaitRemoving(ctx, req.GetName()); err != nil {
		return nil, err
	}
	caller := callerOf(ctx)
	svc.rights.RLock()
	defer svc.rights.RUnlock()
	h, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*catalog.Header, error) {
		h, err := catalog.FindToRemove(r, req.GetName(), req.GetKey())
		if err = cmp.Or(err, caller.CheckOwns(h)); err != nil || h.GetRemoved() {
			return h, err
		}
		return h, svc.checkUnawaited(r, h)
	})
	if err != nil {
		return nil, err
	}
	// The queue knows nothing of groups, so a colleague has an admin's word for this one version.
	result, err := svc.Front.Propose(ctx, &queue.Command{Kind: &queue.Command_RemoveDataset{RemoveDataset: &queue.RemoveDataset{
		Name: h.Ref(), Key: req.GetKey(), User: caller.GetUser(), Admin: true,
	}}})
	if err != nil {
		return nil, err
	}
	return result.Dataset, svc.withdraw(ctx, func(r pebble.Reader) ([]uint64, error) { return lapsedShares(r, h.GetDataset().GetName()) })
}

// checkUnawaited refuses to remove a second input of a task that has yet to start, and reads the dataset's list of files then.
func (svc *Service) checkUnawaited(r pebble.Reader, h *catalog.Header) error {
	for _, task := range svc.Front.Queue.Awaiting() {
		v, err := queue.Read(r, task)
		switch {
		case errors.Is(err, record.ErrNotFound):
		case err != nil:
			return err
		case slices.ContainsFunc(v.Info.GetSpec().SecondInputs(), func(in *api.SecondInput) bool { return in.GetDataset() == h.Ref() }):
			return record.Refuse(record.ErrTooEarly, "task %d has yet to start, and needs the dataset %s: wait for it, or have it cancelled", task, h.Ref())
		}
	}
	return nil
}

// MaySee reports whether the caller may read a dataset.
func MaySee(ctx context.Context, h *catalog.Header) bool {
	return !h.GetSeal().GetRestricted() || callerOf(ctx).Owns(h.GetDataset()) || isInAny(ctx, h.Readers())
}

// IsFamiliar reports whether a dataset is the caller's or a colleague's. Any stranger can share one with them, and an admin sees all.
func IsFamiliar(ctx context.Context, h *catalog.Header) bool {
	caller := callerOf(ctx)
	caller.Admin = false
	return caller.Owns(h.GetDataset()) || isInAny(ctx, h.GetSeal().GetGroups())
}

func isInAny(ctx context.Context, groups []string) bool {
	return slices.ContainsFunc(auth.Caller(ctx).GetGroups(), func(group string) bool { return slices.Contains(groups, group) })
}

// Find reads a dataset that the caller may use.
func Find(ctx context.Context, r pebble.Reader, ref string) (*catalog.Header, error) {
	h, err := catalog.Find(r, ref)
	return h, cmp.Or(err, CheckSeer(ctx, h))
}

func CheckSeer(ctx context.Context, h *catalog.Header) error {
	if !MaySee(ctx, h) {
		return record.Refuse(record.ErrDenied, "the dataset %s is another user's, and is not shared with a group of yours", h.Ref())
	}
	return nil
}

// ListDatasets implements api.DatasetsHandler.
func (svc *Service) ListDatasets(ctx context.Context, _ *api.ListDatasetsRequest) (*api.ListDatasetsResponse, error) {
	return frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (*api.ListDatasetsResponse, error) {
		resp := &api.ListDatasetsResponse{}
		return resp, catalog.List(r, func(h *catalog.Header) {
			if MaySee(ctx, h) {
				resp.Datasets = append(resp.Datasets, h.GetDataset())
			}
		})
	})
}

// ShowDataset implements api.DatasetsHandler. Only the first page says how warm it is.
func (svc *Service) ShowDataset(ctx context.Context, req *api.ShowDatasetRequest) (*api.ShowDatasetResponse, error) {
	resp, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (*api.ShowDatasetResponse, error) {
		h, err := Find(ctx, r, req.GetName())
		if err != nil {
			return nil, err
		}
		resp := &api.ShowDatasetResponse{Dataset: h.Shown()}
		err = h.Members(r, req.GetFrom(), func(m catalog.Member) (bool, error) {
			if len(resp.GetFiles()) == int(min(req.GetLimit(), frontend.LargestPage)) {
				return false, nil
			}
			f, err := catalog.File(r, m.File)
			if err == nil {
				f.Path = cmp.Or(m.Name, f.GetPath())
				resp.Files = append(resp.Files, f)
			}
			return true, err
		})
		if req.GetFrom() > 0 || err != nil {
			return resp, err
		}
		if resp.Warnings, err = svc.Warnings(ctx, r, h); err != nil {
			return nil, err
		}
		resp.WarmBytes, err = svc.datasetWarmth(ctx, r, h)
		return resp, err
	})
	if err == nil && req.GetTrees() {
		resp.Trees, err = svc.countTrees(ctx, req.GetName())
	}
	return resp, err
}

// datasetWarmth is exact for a dataset of up to runs*length files, and otherwise scales up that many, evenly spread.
func (svc *Service) datasetWarmth(ctx context.Context, r pebble.Reader, h *catalog.Header) (map[string]int64, error) {
	const runs, length = 200, 100
	warmth, files, sampled := svc.NewWarmth(), h.GetDataset().GetFiles(), int64(0)
	for from := uint64(0); from < files; from += max(files/runs, length) {
		left := length
		err := h.Members(r, from, func(m catalog.Member) (bool, error) {
			warmth.Add(ctx, m.File, m.Size)
			sampled, left = sampled+m.Size, left-1
			return left > 0, nil
		})
		if err != nil {
			return nil, err
		}
	}
	warm := warmth.Total(ctx)
	if all := h.GetDataset().GetBytes(); sampled > 0 && sampled < all {
		for region, bytes := range warm {
			warm[region] = int64(float64(bytes) / float64(sampled) * float64(all))
		}
	}
	return warm, nil
}

// Open implements api.DatasetsHandler.
func (svc *Service) Open(ctx context.Context, req *api.OpenRequest) (*api.OpenResponse, error) {
	directory := svc.Front.Directory()
	region, regionErr := PickRegion(directory, req.GetRegion())
	path, err := split.CleanPath(req.GetPath())
	if err = cmp.Or(regionErr, err); err != nil {
		return nil, err
	}
	return frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*api.OpenResponse, error) {
		h, err := Find(ctx, r, req.GetDataset())
		if err != nil {
			return nil, err
		}
		f, err := h.Search(r, path)
		if err != nil {
			return nil, err
		}
		return &api.OpenResponse{Input: svc.Front.Input(Admitted(ctx, directory, h), f), Directory: directory.ForRegion(region)}, queue.CheckKept(r, f)
	})
}
