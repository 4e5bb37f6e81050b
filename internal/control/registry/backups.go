package registry

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// NoteBackup implements api.AdminHandler.
func (s *Service) NoteBackup(ctx context.Context, req *api.NoteBackupRequest) (_ *api.NoteBackupResponse, err error) {
	_, err = s.change(ctx, func(next *State) error {
		next.BackedUpMs, next.Act = s.log.Now().UnixMilli(), actOf(ctx, "backup")
		if newest := next.Directory.KeyIds[0]; req.KeyId != nil && req.GetKeyId() == newest {
			next.BackedUpKey = newest
		}
		return nil
	})
	return new(api.NoteBackupResponse), err
}

// Authority is what this state's holder signs passes with.
func (s *State) Authority() auth.CA {
	return auth.CA{Certificate: s.CaCertificate, Key: s.CaKey, Masters: append(slices.Collect(maps.Values(s.Masters)), s.GateMasters...)}
}

// shutOutBackups has the stores refuse every backup that lacks the newest key. There must be one that has it.
func (s *State) shutOutBackups() error {
	newest := s.Directory.KeyIds[0]
	if s.BackedUpKey != newest {
		return errors.New("no backup would be left that can be restored: take one with `tess admin backup`, now that the key is rotated")
	}
	s.setGate(s.Masters[newest])
	return nil
}

func (s *State) setGate(master []byte) {
	if gate := auth.Gate(master); !bytes.Equal(gate, s.Directory.BackupGate) {
		s.GateMasters, s.Directory.BackupGate = append(s.GateMasters, master), gate
	}
}

// recallGate keeps shut out, after a restore, the backups that the history which it leaves out had shut out.
func (s *State) recallGate(gate []byte) {
	for _, master := range s.Masters {
		if bytes.Equal(auth.Gate(master), gate) {
			s.setGate(master)
		}
	}
}
