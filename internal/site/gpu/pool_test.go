package gpu

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
)

// The leader binds a job while one that it displaces is still saving, so the pilot cannot rely on its count.
func TestAJobWaitsForADeviceThatIsStillHeld(t *testing.T) {
	p := &Pool{size: 2, room: semaphore.NewWeighted(2), free: []card{{UUID: "a"}, {UUID: "b"}}}
	first, _ := p.Take(t.Context(), 1)
	second, _ := p.Take(t.Context(), 1)
	held := second.Env()
	if slices.Equal(first.Env(), held) {
		t.Fatalf("both got %s", held)
	}
	brief, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := p.Take(brief, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a third did not wait: %v", err)
	}
	second.Release()
	if third, err := p.Take(t.Context(), 1); err != nil || !slices.Equal(third.Env(), held) {
		t.Errorf("the third got %v, %v", third, err)
	}
	if _, err := (*Pool)(nil).Take(t.Context(), 1); err == nil {
		t.Error("a machine with none lent one")
	}
}
