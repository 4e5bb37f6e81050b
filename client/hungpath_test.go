package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPathOnAHungDiskDoesNotHoldUpSoftware(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paths, asked := []string{"/afs/cell/a", "/afs/cell/b", "/data/env", "/other"}, make(chan string, 9)
		test := func(path string) bool {
			if strings.HasPrefix(path, "/afs") {
				asked <- path
				<-t.Context().Done()
			}
			return path == "/data/env"
		}
		if kept, err := keepAnswering(t.Context(), paths, true, test); err != nil || !slices.Equal(kept, paths[2:3]) || len(asked) != 1 {
			t.Errorf("with --at it kept %v after %d silences: %v", kept, len(asked), err)
		}
		if _, err := keepAnswering(t.Context(), paths, false, test); err == nil || !strings.Contains(err.Error(), "/afs/cell/a, which does not answer") {
			t.Errorf("without, it gave %v", err)
		}
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		if _, err := keepAnswering(ctx, paths, true, test); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("an interrupted search gave %v", err)
		}
	})
}
