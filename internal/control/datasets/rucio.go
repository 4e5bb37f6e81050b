package datasets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
)

const (
	rucioPrefix = "rucio:"
	// rucioSilence is how long an origin may send nothing while it waits for Rucio. It sends a page each second.
	rucioSilence = 2 * hashPatience
)

func isRucio(path string) bool { return strings.HasPrefix(path, rucioPrefix) }

// listRucio returns every file that Rucio has under some names, or fails. It needs only enough origins to have a replica of each.
func (ls *lister) listRucio(ctx context.Context, typed []string) ([]*api.File, error) {
	req := &api.RucioRequest{}
	for _, name := range typed {
		if !isRucio(name) {
			return nil, invalid("%q is a path: a dataset comes either from Rucio or from paths", name)
		}
		req.Names = append(req.Names, strings.TrimPrefix(name, rucioPrefix))
	}
	origins := ls.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	answers, failures := make([][]*api.RucioFile, len(origins)), make([]error, len(origins))
	var all sync.WaitGroup
	for i, origin := range origins {
		all.Go(func() { answers[i], failures[i] = ls.askRucio(ctx, origin, req) })
	}
	all.Wait()
	files, err := joinReplicas(origins, answers)
	if err != nil {
		return nil, cmp.Or(append(failures, err)...) // an origin that has failed may have had the rest
	}
	count := len(files)
	if files, err = ls.listTrusted(files); err == nil && len(files) < count {
		return nil, invalid("Rucio has %d files, and gives them only %d paths", count, len(files))
	}
	return files, err
}

func dropPathsAt(files []*api.File) {
	for _, f := range files {
		f.PathsAt = nil
	}
}

// joinReplicas gives each file the path that it has at the first origin with a replica.
// An origin that has it under another path, or on tape while another has it on disk, is left out, so that caches turn to it last.
func joinReplicas(origins []*api.Node, answers [][]*api.RucioFile) (files []*api.File, _ error) {
	placed, onDisk := map[string]*api.File{}, map[string]bool{}
	for _, told := range slices.Concat(answers...) {
		onDisk[told.GetName()] = onDisk[told.GetName()] || told.GetFile().GetPath() != "" && !told.GetTape()
	}
	for i, answer := range answers {
		for _, told := range answer {
			if told.GetTape() && onDisk[told.GetName()] {
				continue
			}
			f, replica := placed[told.GetName()], told.GetFile()
			if f == nil && replica.GetPath() != "" {
				f, files = replica, append(files, replica)
			}
			if name := origins[i].GetName(); f != nil && f.GetPath() == replica.GetPath() && !slices.Contains(f.GetOrigins(), name) {
				f.Origins = append(f.Origins, name)
			}
			placed[told.GetName()] = f
		}
	}
	if len(placed) == 0 {
		return nil, invalid("no origin has been told of Rucio: its operator must start it with --rucio")
	}
	for i, answer := range answers {
		for _, told := range answer {
			if placed[told.GetName()] == nil {
				return nil, invalid("only %d of the %d files in Rucio are at an origin. The origin %s lacks %q: %s",
					len(files), len(placed), origins[i].GetName(), told.GetName(), told.GetLack())
			}
			if f, path := placed[told.GetName()], told.GetFile().GetPath(); path != "" && path != f.GetPath() && f.Adler32 != nil {
				proto.Merge(f, &api.File{PathsAt: map[string]string{origins[i].GetName(): path}})
			}
		}
	}
	return files, nil
}

// askRucio returns nothing of an origin that knows no Rucio, or that fails.
func (ls *lister) askRucio(ctx context.Context, origin *api.Node, req *api.RucioRequest) (files []*api.RucioFile, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := liveness.Watch(cancel, liveness.Limit{After: rucioSilence, Err: liveness.ErrSilent})
	defer watchdog.Stop()
	stream, err := ls.archiveAt(origin).Rucio(ctx, req)
	if err == nil {
		defer stream.Close()
		for err == nil && stream.Receive() {
			watchdog.Pause()
			files, err = append(files, stream.Msg().GetFiles()...), ls.grow(ctx, len(stream.Msg().GetFiles()))
			watchdog.Resume()
		}
		err = cmp.Or(err, stream.Err())
	}
	switch told, _ := errors.AsType[*connect.Error](err); {
	case err == nil:
		return files, nil
	case told == nil:
		return nil, err
	case told.Code() == connect.CodeUnimplemented:
		return nil, nil
	case told.Code() == connect.CodeFailedPrecondition:
		return nil, invalid("the origin %s has asked Rucio: %s", origin.GetName(), told.Message())
	default:
		return nil, fmt.Errorf("the origin %s cannot ask Rucio: %s", origin.GetName(), told.Message())
	}
}
