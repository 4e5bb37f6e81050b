package courier

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"example.org/tess/internal/platform/liveness"
)

func TestARangeThatFallsSilentGoesOnWhereItStopped(t *testing.T) {
	const text = "0123456789"
	for silence, want := range map[time.Duration]error{5 * time.Second: nil, time.Hour: liveness.ErrSilent} {
		r := &resuming{offset: 1, length: 8, patience: time.Second, moved: func() {}, open: func(offset, length int64, patience time.Duration) (io.ReadCloser, error) {
			if patience > silence {
				return io.NopCloser(strings.NewReader(text[offset : offset+length])), nil
			}
			return io.NopCloser(io.MultiReader(strings.NewReader(text[offset:offset+1]), iotest.ErrReader(liveness.ErrSilent))), nil
		}}
		if err := r.reopen(); err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(r); !errors.Is(err, want) || err == nil && string(got) != "12345678" {
			t.Errorf("with silences of %v it read %q: %v", silence, got, err)
		}
	}
}
