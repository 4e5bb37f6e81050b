package datasets

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/record"
)

// Origins make files' trees ahead of need, each at its own pace. The leader only lists what there is, and keeps nothing of how far they are.

// Datasets implements api.ReplicasHandler.
func (svc *Service) Datasets(ctx context.Context, _ *api.SweptDatasetsRequest) (*api.SweptDatasetsResponse, error) {
	datasets, err := frontend.Read(ctx, svc.Front, byUrgency)
	resp := &api.SweptDatasetsResponse{}
	for _, d := range datasets {
		resp.Datasets = append(resp.Datasets, &api.SweptDataset{Id: d.GetId(), Name: d.Ref(), Files: d.GetDataset().GetFiles()})
	}
	return resp, err
}

// Entries implements api.ReplicasHandler.
func (svc *Service) Entries(ctx context.Context, req *api.SweptEntriesRequest) (*api.SweptEntriesResponse, error) {
	return frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*api.SweptEntriesResponse, error) {
		h, err := catalog.Find(r, req.GetDataset())
		if errors.Is(err, record.ErrNotFound) {
			return &api.SweptEntriesResponse{}, nil
		} else if err != nil {
			return nil, err
		}
		files, err := entries(r, h, req.GetFrom(), int(min(req.GetLimit(), frontend.LargestPage)))
		return &api.SweptEntriesResponse{Files: files}, err
	})
}

// entries returns at least one of a dataset's, if there is one from that index on, and up to limit.
func entries(r pebble.Reader, h *catalog.Header, from uint64, limit int) (files []*api.File, err error) {
	err = h.Members(r, from, func(m catalog.Member) (bool, error) {
		f, err := catalog.File(r, m.File)
		files = append(files, f)
		return len(files) < limit, err
	})
	return files, err
}

func inArchive(d *catalog.Header) bool {
	return d.GetSeal().GetSourceTask() == 0 && d.GetSeal().GetUpload() == ""
}

const (
	treeSample   = 400 // files
	treePatience = 2 * time.Second
)

// countTrees asks the origins which of a dataset's files have trees. It is exact up to treeSample files, and otherwise scales up that many, evenly spread.
func (svc *Service) countTrees(ctx context.Context, name string) (*api.TreeCount, error) {
	var all int64
	sample, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (sample []*api.File, err error) {
		h, err := Find(ctx, r, name)
		if err != nil || !inArchive(h) {
			return nil, err
		}
		files := h.GetDataset().GetFiles()
		all = h.GetDataset().GetBytes()
		for i := uint64(0); i < min(files, treeSample) && err == nil; i++ {
			var one []*api.File
			one, err = entries(r, h, i*files/min(files, treeSample), 1)
			sample = append(sample, one...)
		}
		return sample, err
	})
	if err != nil || len(sample) == 0 {
		return nil, err
	}
	copies, count := svc.copiesOfTrees(ctx, sample)
	var sampled int64
	for i, f := range sample {
		if sampled += f.GetSize(); copies[i] > 0 {
			count.Bytes += f.GetSize()
		}
		if copies[i] > 1 {
			count.TwiceBytes += f.GetSize()
		}
	}
	for _, bytes := range []*int64{&count.Bytes, &count.TwiceBytes} {
		if sampled > 0 && sampled < all {
			*bytes = int64(float64(*bytes) / float64(sampled) * float64(all))
		}
	}
	return count, nil
}

// copiesOfTrees counts the origins that keep each file's tree, and names those that did not say.
func (svc *Service) copiesOfTrees(ctx context.Context, files []*api.File) ([]int, *api.TreeCount) {
	ctx, cancel := context.WithTimeout(ctx, treePatience)
	defer cancel()
	origins := svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	answers := make([]*api.LookForTreesResponse, len(origins))
	var asking sync.WaitGroup
	for i, n := range origins {
		asking.Go(func() { // one that fails is named
			answers[i], _ = api.NewTreesClient(answeredBy{svc.origins, n.GetName()}, "https://"+n.GetAddress()).Look(ctx, &api.LookForTreesRequest{Files: files})
		})
	}
	asking.Wait()
	copies, count := make([]int, len(files)), &api.TreeCount{}
	for i, answer := range answers {
		if len(answer.GetTrees()) != len(files) {
			count.Unheard = append(count.Unheard, origins[i].GetName())
			continue
		}
		for at, tree := range answer.GetTrees() {
			if tree.GetKept() {
				copies[at]++
			}
		}
	}
	return copies, count
}
