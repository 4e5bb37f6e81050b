package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/dial"
)

const (
	unreachable = "unreachable"
	// standingWait is for a member that answers pings, and nothing else.
	standingWait = 15 * time.Second
)

func newQuorumCommand() *cobra.Command {
	var asJSON *bool
	cmd := adminCommand("quorum", "Ask each matchmaker how it stands; works without a leader", 0,
		func(cmd *cobra.Command, c *client.Client, _ []string) error {
			members, err := surveyMatchmakers(cmd, c)
			if err != nil {
				return err
			}
			if *asJSON {
				for _, m := range members {
					err = errors.Join(err, printJSON(cmd.OutOrStdout(), m.MemberStanding))
				}
				return err
			}
			t := newTable(cmd.OutOrStdout(), "NAME", "ADDRESS", "STATE", "TERM", "APPLIED", "")
			for _, m := range members {
				t.row(cmp.Or(m.Name, "?"), m.Address, m.State, m.Term, m.Applied, m.Detail)
			}
			return t.flush()
		})
	asJSON = jsonFlag(cmd)
	lost := adminCommand("lost NAME", "Tell the matchmakers not to wait for a matchmaker or store that will not come back", 1, declareLost)
	lost.Long = "A matchmaker that starts waits to hear from all the others, or from the stores, in case its own disk is an old one.\n" +
		"This tells those that are running not to wait for matchmaker NAME. It is safe if none of them has an old or\n" +
		"emptied disk; otherwise, what only that one and NAME had acknowledged is lost.\n\n" +
		"A new store counts only once two old ones have heard of it. This tells the leader not to wait for store NAME.\n" +
		"Never start that store's old folder again, since a restore would believe it."
	cmd.AddCommand(lost)
	return cmd
}

func declareLost(cmd *cobra.Command, c *client.Client, args []string) error {
	members, err := surveyMatchmakers(cmd, c)
	if err != nil {
		return err
	}
	members = slices.DeleteFunc(members, func(m surveyed) bool { return m.State == unreachable })
	if leader := slices.IndexFunc(members, func(m surveyed) bool { return m.State == "leader" }); leader >= 0 && members[leader].Peers[args[0]] == "" {
		answer, err := members[leader].client.DeclareLost(cmd.Context(), &api.DeclareLostRequest{Name: args[0]})
		if answer.GetVouched() {
			note(cmd, "The matchmakers take your word that the disk of %s is not an old copy. It stays in use.", args[0])
		} else if err == nil {
			note(cmd, "The matchmakers no longer wait for %s. Replace it or remove it, and never start its old folder again.", args[0])
		}
		return err
	}
	if slices.ContainsFunc(members, func(m surveyed) bool { return m.Name == args[0] }) {
		return fmt.Errorf("%s is answering, so it is not lost; see `tess admin quorum`", args[0])
	}
	for _, m := range members {
		if _, err := m.client.DeclareLost(cmd.Context(), &api.DeclareLostRequest{Name: args[0]}); err != nil {
			return fmt.Errorf("%s: %w", m.Name, err)
		}
	}
	note(cmd, "Told %s. Once there is a leader, start %s with an empty folder or run `tess admin node remove %s`.",
		counted(len(members), "matchmaker"), args[0], args[0])
	return nil
}

type surveyed struct {
	*api.MemberStanding
	client api.QuorumClient
}

// surveyMatchmakers asks the configured matchmakers, and then those that they name.
func surveyMatchmakers(cmd *cobra.Command, c *client.Client) ([]surveyed, error) {
	cfg, err := client.LoadConfig(cmd.Flag("config").Value.String())
	if err != nil {
		return nil, err
	}
	web := dial.WithToken(c.Dialer().Control(api.Role_ROLE_MATCHMAKER, dial.MatchmakerSilence), func() string { return cfg.Token })
	var mu sync.Mutex
	var calls sync.WaitGroup
	var ask func(address string)
	var refusal error
	found, names := map[string]surveyed{}, map[string]string{}
	ask = func(address string) {
		if _, asked := found[address]; asked {
			return
		}
		member := api.NewQuorumClient(web, "https://"+address)
		found[address] = surveyed{}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(cmd.Context(), standingWait)
			defer cancel()
			standing, err := member.Standing(ctx, new(api.StandingRequest))
			mu.Lock()
			defer mu.Unlock()
			if dial.Final(err) {
				refusal = err
			}
			if err != nil {
				standing = &api.MemberStanding{Address: address, State: unreachable, Detail: errorText(err)}
			}
			found[address] = surveyed{standing, member}
			for name, peer := range standing.Peers {
				names[peer] = name
				ask(peer)
			}
		})
	}
	mu.Lock()
	for _, address := range cfg.Matchmakers {
		ask(address)
	}
	mu.Unlock()
	calls.Wait()
	members := slices.Collect(maps.Values(found))
	if !slices.ContainsFunc(members, func(m surveyed) bool { return m.State != unreachable }) {
		return nil, cmp.Or(refusal, error(connect.NewError(connect.CodeUnavailable, fmt.Errorf("no matchmaker answers: %s", members[0].Detail))))
	}
	for _, m := range members {
		m.Name = cmp.Or(m.Name, names[m.Address])
	}
	slices.SortFunc(members, func(a, b surveyed) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address)) })
	return members, nil
}
