package client

import (
	"context"
	"crypto/sha256"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
)

// recall returns the first answer under the caller's key, or else refusal. A repeat may be refused before its key is
// looked at, since it stores files and reads other tasks first.
func (c *Client) recall(ctx context.Context, key string, refusal error, describe func(*api.RecallRequest) error) (*api.SubmitResponse, error) {
	if key == "" || !dial.Final(refusal) && connect.CodeOf(refusal) != connect.CodeInvalidArgument {
		return nil, refusal
	}
	req := &api.RecallRequest{Key: key}
	if err := describe(req); err != nil {
		return nil, err
	}
	resp, err := keyed(key, func(string) (*api.SubmitResponse, error) { return c.Tasks.Recall(ctx, req) })
	if err != nil && !dial.Final(err) {
		return nil, err
	}
	if !resp.GetRepeated() {
		return nil, refusal
	}
	return resp, nil
}

// describeFiles returns what stands for files and an image in a request that only asks about its key.
func describeFiles(ctx context.Context, send []File, imagePath string) (bundle, image *api.Upload, err error) {
	local, err := gather(send, imagePath)
	if err == nil {
		bundle, err = local.bundle.describe(ctx)
	}
	if err == nil {
		image, err = local.image.describe(ctx)
	}
	return bundle, image, err
}

func (t *tree) describe(ctx context.Context) (*api.Upload, error) {
	if t == nil {
		return nil, nil
	}
	_, draft, err := t.scan(ctx)
	if err != nil {
		return nil, err
	}
	identity, size := draft.Identity()
	return &api.Upload{Manifest: &api.Manifest{Note: identity}, UnpackedBytes: size}, nil
}

// intentOf is a digest of a request and of the files that it lays over another task's, without those of that task.
// It is nil if there are none, or if the caller has no key to repeat it under.
func intentOf(ctx context.Context, key string, req proto.Message, send []File, imagePath string) ([]byte, error) {
	if key == "" || len(send) == 0 {
		return nil, nil
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(req)
	if err != nil {
		return nil, err
	}
	_, image, err := describeFiles(ctx, nil, imagePath)
	if err != nil {
		return nil, invalid(err)
	}
	text := fmt.Appendf(nil, "%s %x %x", req.ProtoReflect().Descriptor().Name(), encoded, image.GetManifest().GetNote())
	for _, f := range send { // one by one, since two may have the same name until they are placed
		bundle, _, err := describeFiles(ctx, []File{f}, "")
		if err != nil {
			return nil, invalid(err)
		}
		text = fmt.Appendf(text, " %x", bundle.GetManifest().GetNote())
		if f.Name == "" { // its path decides which file it replaces
			text = fmt.Appendf(text, " %q", f.Path)
		}
	}
	sum := sha256.Sum256(text)
	return sum[:], nil
}
