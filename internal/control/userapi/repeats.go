package userapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// contentDigest tells a request from any other. Its uploads count by their content, since each try makes new objects.
func contentDigest(request proto.Message, uploads ...*api.Upload) ([]byte, error) {
	for _, u := range uploads {
		if u == nil {
			continue
		}
		defer func(stored *api.Stored, m *api.Manifest, packs []string, mentions map[string]string) {
			u.Stored, u.Manifest, u.Packs, u.Mentions = stored, m, packs, mentions
		}(u.GetStored(), u.GetManifest(), u.GetPacks(), u.GetMentions())
		u.Stored, u.Packs, u.Mentions = nil, nil, nil
		if len(u.GetManifest().GetNote()) > 0 {
			u.Manifest = &api.Manifest{Note: u.GetManifest().GetNote()}
		}
	}
	encoded, err := record.Encode(request)
	sum := sha256.Sum256(append(encoded, request.ProtoReflect().Descriptor().Name()...))
	return sum[:], err
}

// identify returns a request's digest, and checks those of its bundle and image that are given. A repeat needs neither
// to exist any longer.
func (svc *Service) identify(ctx context.Context, key string, request proto.Message, uploads ...*api.Upload) ([]byte, error) {
	digest, err := contentDigest(request, uploads...)
	if err != nil {
		return nil, err
	}
	for _, u := range uploads {
		if u == nil {
			continue
		}
		if len(u.GetManifest().GetMembers()) != 1 || len(u.GetManifest().GetNote()) > frontend.MaxKey {
			return nil, invalid("a bundle or an image must be an upload of one file")
		}
		if refusal := svc.front.CheckUpload(u); refusal != nil {
			earlier, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (queue.Result, error) {
				return queue.Earlier(r, auth.Caller(ctx).GetName(), key, digest)
			})
			if err != nil || !earlier.Repeat {
				return nil, cmp.Or(err, refusal)
			}
		}
	}
	return digest, nil
}

// noteIntent lets Recall find a task by its client's digest.
func (svc *Service) noteIntent(t *draft, intent []byte) error {
	if len(intent) > frontend.MaxKey {
		return invalid("an intent may have at most %d bytes", frontend.MaxKey)
	}
	t.info.Intent = intent
	return nil
}

// firstWarnings are those that a task was accepted with, unless it has been removed.
func (svc *Service) firstWarnings(task uint64) (warnings []string, err error) {
	err = svc.Log.View(func(r pebble.Reader) error {
		v, err := queue.Read(r, task)
		if err == nil {
			warnings = v.Info.GetWarnings()
		} else if !errors.Is(err, record.ErrNotFound) {
			return err
		}
		return nil
	})
	return warnings, err
}

// repeatedRetry answers a retry of a task that does not exist: as before if it is a repeat, and else with notFound.
func repeatedRetry(ctx context.Context, r pebble.Reader, req *api.ControlRequest, notFound error) (*api.ControlResponse, error) {
	req.LaidOver, req.Intent = nil, nil
	digest, err := contentDigest(req, req.GetBundle())
	if err != nil {
		return nil, err
	}
	earlier, err := queue.Earlier(r, auth.Caller(ctx).GetName(), req.GetKey(), digest)
	if err != nil || !earlier.Repeat {
		return nil, cmp.Or(err, notFound)
	}
	return &api.ControlResponse{Changed: earlier.Count, RetryTask: earlier.ID}, nil
}

// Recall implements api.TasksHandler.
func (svc *Service) Recall(ctx context.Context, req *api.RecallRequest) (*api.SubmitResponse, error) {
	user := auth.Caller(ctx).GetName()
	var digest []byte
	var err error
	if spec := req.GetSpec(); spec != nil {
		digest, err = contentDigest(spec, spec.GetBundle(), spec.GetImage())
	} else if merge := req.GetMerge(); merge != nil {
		digest, err = contentDigest(merge, merge.GetBundle(), merge.GetImage())
	}
	if err != nil {
		return nil, err
	}
	earlier, err := frontend.Read(ctx, svc.front, func(r pebble.Reader) (queue.Result, error) {
		if digest == nil {
			return queue.Intended(r, user, req.GetKey(), req.GetIntent())
		}
		return queue.Earlier(r, user, req.GetKey(), digest)
	})
	if err != nil || !earlier.Repeat {
		return &api.SubmitResponse{}, err
	}
	warnings, err := svc.firstWarnings(earlier.ID)
	return &api.SubmitResponse{Task: earlier.ID, Jobs: earlier.Count, Warnings: warnings, Repeated: true}, err
}
