package matchmaker

import (
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dirlock"
)

// Init makes a new grid in dir, the empty folder of its first matchmaker. It returns the grid's state,
// which can issue tokens, and the token with which that matchmaker would join again after losing dir.
func Init(dir, name, address string, layout *api.Layout) (state *registry.State, token string, err error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, "", fmt.Errorf("a matchmaker's address must be HOST:PORT: %w", err)
	}
	if state, err = registry.NewState(layout); err != nil {
		return nil, "", err
	}
	lock, err := dirlock.Dir(dir)
	if err != nil {
		return nil, "", err
	}
	defer lock.Close()
	if entries, err := os.ReadDir(dir); err != nil {
		return nil, "", err
	} else if len(slices.DeleteFunc(entries, dirlock.Own)) > 0 {
		return nil, "", fmt.Errorf("%s is not empty; a new grid needs a new folder", dir)
	}
	if token, err = state.Enrol(dir, name, address); err != nil {
		return nil, "", err
	}
	cmd, err := state.Command()
	if err != nil {
		return nil, "", err
	}
	_, err = replica.Bootstrap(newMachines().config(dir, name, address), cmd, replica.Command{Tag: queue.Tag, Data: queue.EncodeMended()}, logtail.Founding())
	return state, token, err
}

// AdminConfig is the client.yaml of the grid's first admin.
func AdminConfig(state *registry.State, matchmakers []string) client.Config {
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: state.CaCertificate})
	return client.Config{Matchmakers: matchmakers, CA: string(ca), Token: state.AdminToken()}
}

// Invite makes a server's or site's token into what `--join` takes, for the grid that cfg names.
func Invite(cfg client.Config, token string) (string, error) {
	block, _ := pem.Decode([]byte(cfg.CA))
	if block == nil {
		return "", errors.New("the configuration has no certificate")
	}
	return auth.FormatInvitation(&api.Invitation{Matchmakers: cfg.Matchmakers, Ca: block.Bytes, Token: token})
}
