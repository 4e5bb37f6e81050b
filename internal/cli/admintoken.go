package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/control/matchmaker"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/syntax/units"
)

// personLife is the default life of a user's token. Others last until they are revoked: a pilot may wait long in a site's queue.
const personLife = 365 * units.Day

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Issue, list and revoke tokens"}
	cmd.AddCommand(newIssueCommand(), newTokenListCommand(), newRevokeCommand())
	return cmd
}

func newRevokeCommand() *cobra.Command {
	var unlisted bool
	cmd := adminCommand("revoke ID|TOKEN", "Refuse a token from now on, and all that was made from it", 1,
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			token := args[0]
			if invitation, err := auth.ReadInvitation(token); err == nil {
				token = invitation.Token
			}
			id := strings.ToLower(token)
			if claims, err := auth.Peek(token); err == nil {
				id = claims.Id
			} else if !unlisted {
				list, err := c.Admin.ListTokens(cmd.Context(), new(api.ListTokensRequest))
				if err != nil {
					return err
				}
				if !slices.ContainsFunc(list.GetTokens(), func(t *api.IssuedToken) bool { return t.GetClaims().GetId() == id }) {
					return fmt.Errorf("no token in `tess admin token list` has the id %.40q: give the token itself, or add --unlisted if the id is right", args[0])
				}
			}
			_, err := c.Admin.Revoke(cmd.Context(), &api.RevokeRequest{What: &api.RevokeRequest_TokenId{TokenId: id}})
			return err
		})
	cmd.Flags().BoolVar(&unlisted, "unlisted", false, "take an id that is not listed, such as a login's or one from before release 0.5")
	return cmd
}

func newTokenListCommand() *cobra.Command {
	var asJSON *bool
	cmd := adminCommand("list", "List the tokens that admins have issued, and the accounts that have logged in", 0,
		func(cmd *cobra.Command, c *client.Client, _ []string) error {
			list, err := c.Admin.ListTokens(cmd.Context(), new(api.ListTokensRequest))
			if err != nil {
				return err
			}
			if *asJSON {
				return printJSON(cmd.OutOrStdout(), list)
			}
			out := newTable(cmd.OutOrStdout())
			out.row("ID", "ROLE", "NAME", "GROUPS", "ISSUED", "BY", "EXPIRES", "KEY", "STATE")
			for _, t := range list.GetTokens() {
				claims, role := t.GetClaims(), t.GetClaims().GetRole().Word()
				if claims.GetHolder() == api.Claims_HOLDER_ROBOT {
					role = "robot"
				}
				if claims.GetOnlyUser() != "" {
					role += " for " + claims.GetOnlyUser()
				}
				out.row(claims.GetId(), role, claims.GetName(), strings.Join(claims.GetGroups(), " "),
					humanTime(t.GetIssuedMs()), t.GetIssuedBy(), cmp.Or(humanTime(claims.GetExpiresMs()), "never"), t.GetKeyId(), t.GetState())
			}
			for i, p := range list.GetPeople() {
				if i == 0 {
					out.row()
					out.row("LOGIN", "SUBJECT", "PROVIDER")
				}
				out.row(p.GetName(), p.GetSubject(), p.GetIssuer())
			}
			return out.flush()
		})
	asJSON = jsonFlag(cmd)
	return cmd
}

func newLinkCommand() *cobra.Command {
	return adminCommand("link USER SUBJECT", "Give a user's name, and all that it owns, to the login provider's account with that subject", 2,
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			_, err := c.Admin.Link(cmd.Context(), &api.Person{Name: args[0], Subject: args[1]})
			return err
		})
}

func newIssueCommand() *cobra.Command {
	req := new(api.IssueTokenRequest)
	var life time.Duration
	var save string
	cmd := adminCommand("issue ROLE NAME", "Print a token for a user, robot, admin, site, matchmaker, relay, cache, site-cache, origin or store", 2,
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			req.Role, req.Name = api.ParseRole(args[0]), args[1]
			if args[0] == "robot" {
				req.Role, req.Robot = api.Role_ROLE_USER, true
			} else if req.Role == api.Role_ROLE_USER && !cmd.Flags().Changed("lifetime") {
				life = personLife
			}
			req.LifetimeS = life.Seconds()
			if old, _ := client.LoadConfig(save); save != "" && req.Role != api.Role_ROLE_ADMIN && holdsAdminToken(old) {
				return fmt.Errorf("%s holds an admin's token, which this would overwrite; give --save another name", save)
			}
			issued, err := c.Admin.IssueToken(cmd.Context(), req)
			if err != nil {
				return err
			}
			cfg, err := publicConfig(cmd, c)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Its id, for `tess admin token revoke`, is %s.\n", issued.Id)
			text := issued.Token
			if req.Role != api.Role_ROLE_USER && req.Role != api.Role_ROLE_ADMIN {
				if text, err = matchmaker.Invite(cfg, issued.Token); err != nil {
					return err
				}
			} else if save != "" {
				cfg.Token = text
				return cfg.Save(save)
			}
			if save != "" {
				return durable.WriteFile(save, []byte(text+"\n"), 0o600)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
			return err
		})
	cmd.Long = cmd.Short + `.

A user's, robot's or admin's token goes into client.yaml. A server's goes to its --join, and a site's to the
--join of its pilots and factory. A server that joins with a new token replaces any earlier one of its name.
A robot's name is closed to people from then on, whether they log in or are issued a token.`
	f := cmd.Flags()
	f.StringVar(&req.Region, "region", "", "the region of a relay, a cache, or a store that is not central")
	f.StringVar(&req.Site, "site", "", "where a site-cache, a store or an origin stands; copies go to different sites")
	f.StringVar(&req.OnlyUser, "only-user", "", "limit a site's token to this `USER`'s jobs, for machines that cannot isolate jobs")
	f.StringArrayVar(&req.Groups, "group", nil, "a user's group; may repeat, and the first one's weight counts")
	f.Var((*units.Duration)(&life), "lifetime", "how long it lasts; 0 is until revoked (default 365d for a user, otherwise 0)")
	f.StringVar(&save, "save", "", "write a private `file` instead of printing: a whole client.yaml, or a token for --join @FILE")
	return cmd
}

// holdsAdminToken reports whether cfg may be the only way left to manage its grid.
func holdsAdminToken(cfg client.Config) bool {
	claims, _ := auth.Peek(cfg.Token)
	return claims.GetRole() == api.Role_ROLE_ADMIN
}

func newBanCommands() []*cobra.Command {
	revoke := func(cmd *cobra.Command, c *client.Client, req *api.RevokeRequest) error {
		_, err := c.Admin.Revoke(cmd.Context(), req)
		return err
	}
	return []*cobra.Command{
		adminCommand("ban USER", "Refuse all of a user's tokens and logins; `tess cancel` ends their tasks", 1,
			func(cmd *cobra.Command, c *client.Client, args []string) error {
				return revoke(cmd, c, &api.RevokeRequest{What: &api.RevokeRequest_Ban{Ban: args[0]}})
			}),
		adminCommand("unban USER", "Lift a ban", 1,
			func(cmd *cobra.Command, c *client.Client, args []string) error {
				return revoke(cmd, c, &api.RevokeRequest{What: &api.RevokeRequest_Unban{Unban: args[0]}})
			}),
	}
}

func newKeyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "key", Short: "Change the key that signs tokens, with an overlap"}
	var force, backups bool
	add := func(use, short string, retire bool, next string) *cobra.Command {
		step := adminCommand(use, short, 0, func(cmd *cobra.Command, c *client.Client, _ []string) error {
			if retire {
				if err := checkOwnKey(cmd, c); err != nil {
					return err
				}
			}
			resp, err := c.Admin.RotateKey(cmd.Context(), &api.RotateKeyRequest{Retire: retire, Force: force, Backups: backups})
			if err == nil && backups && !resp.GetShutOut() {
				return errors.New("the older keys are retired, but no backup is shut out, since the leader is of release 0.8: upgrade the grid and ask again")
			} else if err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Keys in use, newest first: %v. %s\n", resp.KeyIds, next)
			}
			return err
		})
		cmd.AddCommand(step)
		return step
	}
	add("rotate", "Sign with a new key, and have servers and sites renew their tokens; older tokens stay good", false,
		"Servers and living sites renew their own tokens. Issue new ones to the others that `tess admin token list` shows with an older key, then run `tess admin key retire`.")
	flags := add("retire", "Refuse everything that was signed with an older key", true, "").Flags()
	flags.BoolVar(&backups, "backups", false, "also shut out the backups from before the rotation, as when one was stolen, and revoke the sites' renewed tokens; take a new one first")
	flags.BoolVar(&force, "force", false, "do not wait for the jobs, pilots, factories and gateways that need an older key, as when it was stolen")
	return cmd
}

// checkOwnKey keeps an admin from locking themselves out.
func checkOwnKey(cmd *cobra.Command, c *client.Client) error {
	own, err := client.LoadConfig(cmd.Flag("config").Value.String())
	if err != nil {
		return err
	}
	d, err := c.Admin.GetDirectory(cmd.Context(), new(api.GetDirectoryRequest))
	if err == nil && auth.KeyID(own.Token) != d.KeyIds[0] {
		err = errors.New("your own token would stop working; first run `tess admin token issue admin NAME --save FILE` and use that file")
	}
	return err
}
