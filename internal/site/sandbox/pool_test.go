package sandbox

import (
	"os"
	"testing"

	"example.org/tess/internal/platform/waittest"
)

func awaitSpare(t *testing.T, h *Host) (spare *Sandbox) {
	t.Helper()
	waittest.Until(t, "there is a spare", func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		spare = h.spare
		return spare != nil
	})
	return spare
}

func TestABusyHostHasASandboxReadyForEachNewUser(t *testing.T) {
	h := newHost(t, Config{})
	shell(t, acquire(t, h, "ada"), "touch mine /tmp/mine")
	for _, user := range []string{"bob", "cy"} {
		spare := awaitSpare(t, h)
		if acquire(t, h, user) != spare {
			t.Errorf("%s did not get the spare", user)
		}
		if got := shell(t, spare, "ls -A . /tmp | grep -c mine; touch mine /tmp/mine"); got != "0" {
			t.Errorf("%s found %s files", user, got)
		}
	}
}

func TestAnIdleHostEndsUpWithNoSandbox(t *testing.T) {
	h := newHost(t, Config{})
	first, err := h.Acquire(Tenant{User: "ada"})
	must(t, err)
	second, err := h.Acquire(Tenant{User: "bob"})
	must(t, err)
	awaitSpare(t, h)
	h.Release(first)
	h.Discard(second)
	if h.inUse != 0 {
		t.Errorf("%d sandboxes count as in use", h.inUse)
	}
	waittest.Until(t, "the sandboxes are gone", func() bool {
		left, err := os.ReadDir(h.dir)
		return err == nil && len(left) == 0
	})
}
