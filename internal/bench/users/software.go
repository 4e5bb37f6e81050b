package users

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/client"
	"example.org/tess/internal/bench/scenario"
)

// softwareName differs for each user and size.
func softwareName(j *scenario.Job) string {
	if j.SoftwareBytes == 0 {
		return ""
	}
	return fmt.Sprintf("env-%s-%d", plainName(j.User), j.SoftwareBytes)
}

// AddSoftware has each user store the environments that their jobs need: one file that does not compress, made under dir.
func (u *Users) AddSoftware(ctx context.Context, dir string) error {
	var firsts []*batch
	seen := map[string]bool{"": true}
	for _, b := range u.batches {
		if name := softwareName(b.jobs[0]); !seen[name] {
			seen[name], firsts = true, append(firsts, b)
		}
	}
	return each(ctx, firsts, func(ctx context.Context, b *batch) error {
		name, bytes := softwareName(b.jobs[0]), make([]byte, b.jobs[0].SoftwareBytes)
		_, _ = rand.Read(bytes) // it never fails
		folder := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(folder, 0o755), os.WriteFile(filepath.Join(folder, "libraries"), bytes, 0o644)); err != nil {
			return err
		}
		if _, err := b.user.WithPatience(time.Minute).AddSoftware(ctx, name, folder, client.SoftwareOptions{At: "/opt/scenario"}); err != nil {
			return fmt.Errorf("add the software %s: %w", name, err)
		}
		return nil
	})
}
