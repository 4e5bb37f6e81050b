package origin

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin/rucio"
)

// Rucio implements api.ArchiveHandler.
func (s *server) Rucio(ctx context.Context, req *api.RucioRequest, stream *connect.ServerStream[api.RucioResponse]) error {
	if s.rucio == nil {
		return connect.NewError(connect.CodeUnimplemented, errors.New("it was started without --rucio"))
	}
	var files []*api.RucioFile
	listed := make(chan error, 1)
	go func() {
		var err error
		files, err = s.rucio.Files(ctx, req.GetNames())
		listed <- err
	}()
	for {
		select {
		case <-time.After(progressEvery):
			if err := stream.Send(&api.RucioResponse{}); err != nil {
				return err
			}
		case err := <-listed:
			if errors.As(err, new(rucio.Refusal)) {
				return connect.NewError(connect.CodeFailedPrecondition, err)
			} else if err != nil {
				return connect.NewError(connect.CodeUnavailable, err)
			}
			for page := range slices.Chunk(files, listPage) {
				if err := stream.Send(&api.RucioResponse{Files: page}); err != nil {
					return err
				}
			}
			return nil
		}
	}
}
