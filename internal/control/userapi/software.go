package userapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/platform/auth"
)

const (
	maxPackSample = 64
	maxTreeSample = 4096
	// FindPacks looks at so many of a user's newest packs, and leaves a tree room for new ones.
	maxPacksSearched = 10_000
	maxPacksFound    = api.MaxPacks / 4
)

// readers is the groups that may read what the caller stores.
func readers(ctx context.Context, private bool) []string {
	if private {
		return nil
	}
	return auth.Caller(ctx).GetGroups()
}

// FindPacks implements api.SoftwareHandler. Whoever may read a tree may read the whole of its packs.
// So a pack is offered only to its owner, and only for a tree with no more readers than it already has.
func (svc *Service) FindPacks(ctx context.Context, req *api.FindPacksRequest) (*api.FindPacksResponse, error) {
	if len(req.GetSample()) > maxTreeSample {
		return nil, invalid("a sample may have at most %d chunks", maxTreeSample)
	}
	wanted, groups := slices.Sorted(slices.Values(req.GetSample())), readers(ctx, req.GetPrivate())
	return frontend.Browse(ctx, svc.front, func(r pebble.Reader) (*api.FindPacksResponse, error) {
		var found []*api.Stored
		searched := 0
		err := queue.EachPack(r, auth.Caller(ctx).GetName(), func(p *queue.Pack) bool {
			helps := slices.ContainsFunc(p.GetSample(), func(chunk uint64) bool { _, is := slices.BinarySearch(wanted, chunk); return is })
			if helps && !slices.ContainsFunc(groups, func(g string) bool { return !slices.Contains(p.GetReaders(), g) }) {
				found = append(found, p.GetStored())
			}
			searched++
			return searched < maxPacksSearched
		})
		resp := &api.FindPacksResponse{Stores: svc.Directory().Servers(api.Role_ROLE_STORE, "")}
		for _, stored := range worthOffering(found, req.GetPrivate()) {
			resp.Packs = append(resp.Packs, &api.FoundPack{Stored: stored, Capability: svc.front.GrantRead(ctx, stored.GetObject())})
		}
		return resp, err
	})
}

// worthOffering picks among packs, which are newest first, and returns the largest first. A shared tree
// cannot use a pack that it has only part of, so its earlier versions' must not crowd out its latest.
func worthOffering(packs []*api.Stored, private bool) []*api.Stored {
	largestFirst := func(a, b *api.Stored) int { return cmp.Compare(b.GetSize(), a.GetSize()) }
	if !private && len(packs) > maxPacksFound {
		slices.SortStableFunc(packs[maxPacksFound/2:], largestFirst)
		packs = packs[:maxPacksFound]
	}
	slices.SortStableFunc(packs, largestFirst)
	return packs[:min(len(packs), maxPacksFound)]
}

// AddPack implements api.SoftwareHandler.
func (svc *Service) AddPack(ctx context.Context, req *api.AddPackRequest) (*api.AddPackResponse, error) {
	u := req.GetPack()
	members := u.GetManifest().GetMembers()
	if len(members) != 2 || members[0].GetName() != filetree.DataName || len(req.GetSample()) > maxPackSample {
		return nil, invalid("a pack has the members %s and %s, and a sample of at most %d chunks", filetree.DataName, filetree.TableName, maxPackSample)
	}
	if err := svc.front.CheckUpload(u); err != nil {
		return nil, err
	}
	u.Stored.Receipts = nil
	_, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_AddPack{AddPack: &queue.AddPack{
		User: auth.Caller(ctx).GetName(), Data: queue.MemberFile(u.GetStored(), members[0]),
		Pack: &queue.Pack{Stored: u.GetStored(), Sample: req.GetSample(), Readers: readers(ctx, req.GetPrivate())},
	}}})
	return &api.AddPackResponse{}, err
}

// checkPacks refuses a tree that lists any but the caller's own packs and the inherited ones.
func checkPacks(ctx context.Context, r pebble.Reader, u *api.Upload, inherited []string) error {
	packs := u.GetPacks()
	if len(packs) > api.MaxPacks || len(slices.Compact(slices.Sorted(slices.Values(packs)))) < len(packs) {
		return invalid("a tree of files may lie in at most %d packs, each listed once: submit it afresh", api.MaxPacks)
	}
	for _, object := range packs {
		owner, _, err := queue.ReadPack(r, object)
		if err != nil {
			return err
		}
		if owner != auth.Caller(ctx).GetName() && !slices.Contains(inherited, object) {
			return record.Refuse(record.ErrDenied, "the upload %s is another user's", object)
		}
	}
	return nil
}

// AddSoftware implements api.SoftwareHandler.
func (svc *Service) AddSoftware(ctx context.Context, req *api.AddSoftwareRequest) (*api.SoftwareInfo, error) {
	info, tree, caller := req.GetSoftware(), req.GetTree(), auth.Caller(ctx)
	if !isTree(tree) || len(req.GetKey()) > frontend.MaxKey {
		return nil, invalid("software needs the upload of an index, and a key of at most %d bytes", frontend.MaxKey)
	}
	if err := cmp.Or(split.CheckSoftware(info), svc.front.CheckUpload(tree), svc.front.CheckDisk()); err != nil {
		return nil, err
	}
	if _, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (any, error) { return nil, checkPacks(ctx, r, tree, nil) }); err != nil {
		return nil, err
	}
	if err := svc.Datasets.BillGroup(ctx, append(slices.Clone(tree.GetPacks()), tree.GetStored().GetObject())...); err != nil {
		return nil, err
	}
	info.Owner, tree.Stored.Receipts = caller.GetName(), nil
	var result queue.Result
	err := svc.front.AddVersion(ctx, info.GetName(), queue.LastSoftware, func() (err error) {
		result, err = svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_AddSoftware{AddSoftware: &queue.AddSoftware{
			Software: &queue.Software{Info: info, Tree: tree, Key: cmp.Or(req.GetKey(), rand.Text()), Readers: readers(ctx, info.GetPrivate())},
			Admin:    frontend.IsAdmin(caller),
		}}})
		return err
	})
	return result.Software, err
}

// isTree reports whether an upload is the index of a tree that is stored by content.
func isTree(u *api.Upload) bool {
	members := u.GetManifest().GetMembers()
	return len(members) == 1 && strings.HasSuffix(members[0].GetName(), filetree.Suffix)
}

func mayUse(ctx context.Context, s *queue.Software) bool {
	return frontend.MayRead(auth.Caller(ctx), s.GetInfo().GetOwner(), s.GetReaders())
}

// findSoftware reads software that the caller may use.
func findSoftware(ctx context.Context, r pebble.Reader, ref string) (*queue.Software, error) {
	s, err := queue.FindSoftware(r, ref)
	if err == nil && !mayUse(ctx, s) {
		return nil, record.Refuse(record.ErrDenied, "the software %s is another user's, and is not shared with a group of yours", s.GetInfo().Ref())
	}
	return s, err
}

// ListSoftware implements api.SoftwareHandler.
func (svc *Service) ListSoftware(ctx context.Context, req *api.ListSoftwareRequest) (*api.ListSoftwareResponse, error) {
	if ref := req.GetName(); ref != "" {
		return frontend.Read(ctx, svc.front, func(r pebble.Reader) (*api.ListSoftwareResponse, error) {
			s, err := findSoftware(ctx, r, ref)
			return &api.ListSoftwareResponse{Software: []*api.SoftwareInfo{s.GetInfo()}}, err
		})
	}
	return frontend.Browse(ctx, svc.front, func(r pebble.Reader) (*api.ListSoftwareResponse, error) {
		resp := &api.ListSoftwareResponse{}
		return resp, queue.EachSoftware(r, func(s *queue.Software) {
			if mayUse(ctx, s) {
				resp.Software = append(resp.Software, s.GetInfo())
			}
		})
	})
}

// RemoveSoftware implements api.SoftwareHandler.
func (svc *Service) RemoveSoftware(ctx context.Context, req *api.RemoveSoftwareRequest) (*api.SoftwareInfo, error) {
	if len(req.GetKey()) > frontend.MaxKey || len(req.GetName()) > 2*frontend.MaxKey {
		return nil, invalid("the key or the name is too long")
	}
	caller := auth.Caller(ctx)
	result, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_RemoveSoftware{RemoveSoftware: &queue.RemoveDataset{
		Name: req.GetName(), Key: req.GetKey(), User: caller.GetName(), Admin: frontend.IsAdmin(caller),
	}}})
	return result.Software, err
}

// resolveSoftware checks the packs and the software of a task that has been planned, freezes the software's
// version, and has the task wait for machines that can take them.
func (svc *Service) resolveSoftware(ctx context.Context, r pebble.Reader, info *queue.Info) error {
	spec := info.GetSpec()
	needs := spec.GetNeeds()
	if !isTree(spec.GetBundle()) && !isTree(spec.GetImage()) && spec.GetSoftware() == "" &&
		len(spec.GetBundle().GetPacks())+len(spec.GetImage().GetPacks()) == 0 {
		return nil
	}
	inherited, err := inheritedPacks(r, info)
	if err := cmp.Or(err, checkPacks(ctx, r, spec.GetBundle(), inherited), checkPacks(ctx, r, spec.GetImage(), inherited)); err != nil {
		return err
	}
	var tags []string
	if spec.GetSoftware() != "" {
		s, err := findSoftware(ctx, r, spec.GetSoftware())
		if err != nil {
			return err
		}
		spec.Software, tags = s.GetInfo().Ref(), []string{api.SoftwareTag}
		if arch := s.GetInfo().GetArch(); arch != "" && api.TagOutlasts(api.ArchTag+arch, needs.GetTags()) {
			tags = append(tags, api.ArchTag+arch)
		}
		if index := s.GetTree().GetStored().GetObject(); !slices.Contains(info.GetReadUploads(), index) {
			info.ReadUploads = append(slices.Clip(info.GetReadUploads()), index)
		}
	}
	spec.Needs = proto.CloneOf(needs)
	for _, tag := range tags {
		if !slices.Contains(needs.GetTags(), tag) {
			spec.Needs.Tags = append(spec.Needs.Tags, tag)
		}
	}
	return nil
}

// inheritedPacks lists the packs of the task that a retry or a merge is of, whose files the caller may read already.
func inheritedPacks(r pebble.Reader, info *queue.Info) (packs []string, err error) {
	origin := info.GetRetryOf()
	if sources := slices.Concat(info.GetSources(), info.GetAwaits()); origin == 0 && info.GetMerges() != "" {
		origin = sources[0]
	}
	if origin == 0 {
		return nil, nil
	}
	chain, err := queue.ReadChain(r, origin)
	for _, v := range chain {
		packs = slices.Concat(packs, v.Info.GetSpec().GetBundle().GetPacks(), v.Info.GetSpec().GetImage().GetPacks())
	}
	return packs, err
}
