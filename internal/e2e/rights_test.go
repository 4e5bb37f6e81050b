package e2e

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/auth"
)

// callsByRole has a row for every call, under a role that may make it at a matchmaker.
func callsByRole() map[api.Role]string {
	return map[api.Role]string{
		api.Role_ROLE_USER: `Tasks/Reserve Tasks/Unreserve Tasks/Submit Tasks/Recall Tasks/Plan Tasks/Merge Tasks/Status Tasks/ListTasks Tasks/Jobs Tasks/Rehearse
			Tasks/Show Tasks/Why Tasks/Control Tasks/Judge Accounts/Usage Accounts/Report Accounts/Visits Overview/Grid Live/Peek Outputs/Export Outputs/Keep Outputs/Quota Outputs/ListDestinations
			Software/FindPacks Software/AddPack Software/AddSoftware Software/ListSoftware Software/RemoveSoftware
			Datasets/AddDataset Datasets/RemoveDataset Datasets/ShareDataset Datasets/ListArchive Datasets/FindAliases Datasets/ForgetFiles
			Datasets/ListDatasets Datasets/ShowDataset Datasets/WarmDataset Datasets/Open Secrets/GetPathKey`,
		api.Role_ROLE_ADMIN: `Admin/GetDirectory Admin/Apply Admin/IssueToken Admin/ListTokens Admin/Link Admin/DrainSite Admin/Revoke Admin/SetNodeState Admin/RotateKey
			Admin/NoteBackup Admin/ListActs Outputs/Verify Quorum/Standing Quorum/DeclareLost Releases/GetRollout Releases/ReserveBuild Releases/AddRelease Releases/SetRelease Releases/RemoveRelease`,
		api.Role_ROLE_SITE:   `Grid/Enter Grid/Renew Upkeep/GetDowntimes Upkeep/SetDowntime Upkeep/EndDowntimes Demand/Offer Releases/ForSite`,
		api.Role_ROLE_RELAY:  `Grid/Join Grid/Watch Dispatch/Push Dispatch/Pull Dispatch/Alive Stocks/List Stocks/Fetch Stocks/Return Releases/FindBuild`,
		api.Role_ROLE_CACHE:  `Warmth/Tell Warmth/Orders Custody/Ended`,
		api.Role_ROLE_STORE:  `Outputs/Whereabouts Custody/Tombstones Custody/DropCopies`,
		api.Role_ROLE_ORIGIN: `Custody/SetHash Replicas/Compare Replicas/Vouch Replicas/Datasets Replicas/Entries`,
		// No token that an admin issues is good for these. A login needs none, and servers sign their own for each other.
		api.Role_ROLE_UNSPECIFIED: `Login/GetProvider Login/BeginDevice Login/PollDevice Login/Exchange Archive/List Archive/Hash Archive/HashAhead Archive/Rucio Trees/Look Trees/Offer Handouts/Handed Tail/Look Tail/Fetch Tail/Follow Tail/Rebase Tail/Received`,
	}
}

// capabilitiesByRole has a row for every field that holds a capability, under the role that is given it.
func capabilitiesByRole() map[api.Role]string {
	return map[api.Role]string{
		api.Role_ROLE_USER:  `Input.capability Reservation.capability JobsResponse.capabilities JobsResponse.save_capabilities ShowResponse.bundle_capability FoundPack.capability`,
		api.Role_ROLE_ADMIN: `BuildAccess.capability`,
		api.Role_ROLE_SITE:  `EnterResponse.session SyncResponse.session SiteRelease.ticket Binding.output_capability Binding.checkpoint_capability`,
		// These are not tried. They are signed as the rest of their binding is, or a caller only passes them back.
		api.Role_ROLE_UNSPECIFIED: `PeekRequest.capability Parked.checkpoint_capability Parked.output_capability Piece.parts_capability LastLogs.capability Offer.capability Race.fork_capability Resume.fork_capability ` +
			`File.capability Consignment.capability`, // or go to a server, for one file or object, and end only with their key
	}
}

func TestEveryCallAndCapabilityHasARowInTheTableOfRights(t *testing.T) {
	rows := strings.Fields(strings.Join(slices.AppendSeq(slices.Collect(maps.Values(callsByRole())), maps.Values(capabilitiesByRole())), " "))
	need := func(format string, parent, d protoreflect.Descriptor) {
		if name := fmt.Sprintf(format, parent.Name(), d.Name()); !slices.Contains(rows, name) {
			t.Errorf("%s has no row: add it to callsByRole or capabilitiesByRole", name)
		}
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("tess.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				need("%s/%s", service, service.Methods().Get(j))
			}
		}
		for i := range file.Messages().Len() {
			message := file.Messages().Get(i)
			for j := range message.Fields().Len() {
				if field := message.Fields().Get(j); strings.Contains(string(field.Name()), "capabilit") {
					need("%s.%s", message, field)
				}
			}
		}
		return true
	})
}

// Each loss has holders of its own, on one grid. A bystander keeps every right until the last, which ends them all.
func TestEveryLossOfARightEndsEveryUseOfIt(t *testing.T) {
	t.Parallel()
	g := newRightsGrid(t)
	people := []api.Role{api.Role_ROLE_USER, api.Role_ROLE_ADMIN, api.Role_ROLE_SITE}
	all := append([]api.Role{api.Role_ROLE_RELAY, api.Role_ROLE_CACHE, api.Role_ROLE_STORE, api.Role_ROLE_ORIGIN}, people...)
	holders := func(name string, roles []api.Role) (tokens []string, uses []use) {
		for _, role := range roles {
			token := g.issue(role, name, 0)
			tokens, uses = append(tokens, token), slices.Concat(uses, g.calls(token), g.tried(g.capabilities(token)))
		}
		return tokens, uses
	}
	old, bystander := holders("bystander", all)
	lose := func(how string, uses []use, loss func()) {
		g.expect("before "+how, true, uses)
		loss()
		g.expect("after "+how, false, uses)
	}

	tokens, uses := holders("revoked", all)
	lose("a revocation", uses, func() {
		for _, token := range tokens {
			g.Run("admin", "token", "revoke", must(auth.Peek(token)).GetId())
		}
	})

	_, uses = holders("banned", people)
	lose("a ban", uses, func() { g.Run("admin", "ban", "banned") })

	for _, role := range all {
		g.expect("after expiry", false, g.calls(g.issue(role, "expired", 0.001)))
		token := g.issue(role, "expiring", 3600)
		for field, capability := range g.capabilities(token) {
			c, end := must(auth.Peek(capability)), must(auth.Peek(token)).GetExpiresMs()
			if !slices.ContainsFunc([]int64{c.GetExpiresMs(), c.GetEndsMs()}, func(ms int64) bool { return ms != 0 && ms <= end }) {
				t.Errorf("%s outlasts its token: %v", field, c)
			}
		}
	}

	var claims atomic.Pointer[map[string]any]
	claims.Store(&map[string]any{"sub": "carol", "groups": []string{"higgs"}})
	g.Write(g.Work, "grid.yaml", fmt.Appendf(nil, "%s\nlogin: {issuer: %q, client_id: tess, allow_groups: [higgs]}\n", g.Run("admin", "layout"), startProvider(t, &claims)))
	g.Run("admin", "apply", "grid.yaml")
	g.Write(g.Work, "carol.yaml", []byte(g.Run("admin", "config")))
	g.Run("login", "--config", "carol.yaml")
	login := must(client.LoadConfig(g.Work + "/carol.yaml")).Token
	lose("the move of a name", append(g.calls(login), g.tried(g.capabilities(login))...), func() { g.Run("admin", "link", "carol", "another") })

	guest := g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "guest", Groups: []string{"top"}})
	both := g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "both", Groups: []string{"top", "higgs"}})
	for range 2 { // a share may be given again
		g.Run("dataset", "share", "calib", "--with", "top")
		kept := g.tried(g.inputs(both))
		lose("the end of a share", append(g.reads(guest)[:2], g.tried(g.inputs(guest))...), func() { g.Run("dataset", "share", "calib", "--without", "top") })
		g.expect("by another share", true, kept)
	}

	// A removed version is read only by its owners, and by the readers of one that remains.
	ada := g.As("ada", "higgs")
	for _, text := range []string{"1", "2"} {
		ada.Write(ada.Work, "map", []byte(text))
		ada.Run("dataset", "upload", "field", "map")
	}
	g.Run("dataset", "share", "field", "--with", "top")
	opened := func(token, ref string) []use {
		return g.tried(tokensIn(must(g.Admin.As(token).Datasets.Open(t.Context(), &api.OpenRequest{Dataset: ref, Path: "map"}))))
	}
	guests, colleagues := opened(guest, "field@1"), append(opened(both, "field@1"), opened(both, "field@2")...)
	g.Run("dataset", "rm", "field@1")
	lose("the end of a removed version's share", guests, func() { g.Run("dataset", "share", "field", "--without", "top") })
	lose("the removal of the last version", colleagues, func() { g.Run("dataset", "rm", "field@2") })

	// Groups are in the token, so leaving one is a new token, and the revocation or expiry of the old.
	g.expect("before leaving the group", true, g.reads(both))
	g.expect("after leaving the group", false, g.reads(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "both", Groups: []string{"top"}})))

	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "admin", "--save", localgrid.ConfigPath(g.Dir))
	for _, token := range old { // what the new key signs for an old token
		bystander = append(bystander, g.tried(g.capabilities(token))...)
	}
	lose("the key's retirement", bystander, func() {
		g.Eventually("the key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire", "--force"); return code == 0 })
	})
}
