package registry

import (
	"context"

	"example.org/tess/api"
)

// NoteBackup implements api.AdminHandler.
func (s *Service) NoteBackup(ctx context.Context, _ *api.NoteBackupRequest) (_ *api.NoteBackupResponse, err error) {
	_, err = s.change(ctx, func(next *State) error {
		next.BackedUpMs = s.log.Now().UnixMilli()
		return nil
	})
	return new(api.NoteBackupResponse), err
}
