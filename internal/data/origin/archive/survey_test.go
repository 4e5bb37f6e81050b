package archive

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func TestRealXRootDServersAreRememberedBeforeAnyListing(t *testing.T) {
	t.Parallel()
	top, port := xrootdFolder(t), nodetest.FreePorts(t, 4)
	roster := top + "/data-servers"
	a := open(t, Config{Location: fmt.Sprint("http://localhost:", port), Roster: roster})
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- KeepRoster(ctx, a, func() time.Duration { return 200 * time.Millisecond }) }()
	defer func() { cancel(); check(t, <-ended) }()
	xrootd(t, nil, "manager", top+"/server0", port+3, port)
	for i := 1; i <= 2; i++ {
		put(t, fmt.Sprint(top, "/data", i, "/run/", i), "x")
		xrootd(t, nil, "member", fmt.Sprint(top, "/server", i), port+3, port+i, fmt.Sprint(top, "/data", i))
		waittest.Until(t, "the new server to be remembered", func() bool {
			text, _ := os.ReadFile(roster)
			return strings.Contains(string(text), fmt.Sprint(":", port+i))
		})
	}
}
