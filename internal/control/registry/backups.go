package registry

import (
	"context"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// NoteBackup implements api.AdminHandler.
func (s *Service) NoteBackup(ctx context.Context, _ *api.NoteBackupRequest) (_ *api.NoteBackupResponse, err error) {
	if s.Known(queue.Nights) {
		_, err = s.change(ctx, func(next *State) error {
			next.BackedUpMs = s.log.Now().UnixMilli()
			return nil
		})
	}
	return new(api.NoteBackupResponse), err
}
