package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/relayconn"
)

// A use is one way to use a right. try reports whether it is allowed, or an error if no server has said.
type use struct {
	name string
	try  func() (bool, error)
}

// A rightsGrid has no pilot. It has a release, and the dataset calib and a task over it, which higgs may read.
type rightsGrid struct {
	*gridtest.Grid
	t      *testing.T
	task   uint64
	pilots uint64
}

func newRightsGrid(t *testing.T) *rightsGrid {
	shape := gridtest.Small()
	shape.Pilots = 0
	g := &rightsGrid{Grid: gridtest.Start(t, shape), t: t}
	ada := g.As("ada", "higgs")
	ada.Write(ada.Work, "gain", []byte("1"))
	ada.Run("dataset", "upload", "calib", "gain")
	g.task = must(strconv.ParseUint(ada.Run("submit", "--dataset", "calib", "--send", "gain", "--", "cat", "{input}"), 10, 64))
	g.Run("admin", "release", "add", "new", gridtest.Build(t))
	g.Run("admin", "release", "set", "new")
	return g
}

func (g *rightsGrid) expect(when string, want bool, uses []use) {
	g.t.Helper()
	for _, u := range uses {
		g.Eventually(fmt.Sprintf("%s, %s has allowed=%v", when, u.name, want), func() bool {
			allowed, err := u.try()
			return err == nil && allowed == want
		})
	}
}

// issue makes a token that is in the hands of the named person, or server.
func (g *rightsGrid) issue(role api.Role, name string, lifetimeS float64) string {
	req := &api.IssueTokenRequest{Role: role, Name: name, Groups: []string{"higgs"}, Region: "r0", Site: "r0-s0", LifetimeS: lifetimeS}
	if role == api.Role_ROLE_SITE {
		req.Name, req.OnlyUser = req.Site, name
	}
	return g.Token(req)
}

// knock sends a request that is malformed, and so does nothing. It reports whether the token got it past the guard.
func (g *rightsGrid) knock(role api.Role, server, method, path, token string) (bool, error) {
	req := must(http.NewRequestWithContext(g.t.Context(), method, "https://"+g.Process(server).Address+path, strings.NewReader("{")))
	req.Header.Set("Content-Type", "application/json")
	auth.SetBearer(req, token)
	api.SetHistory(req.Header, new(api.History)) // or a server counts as too old
	transport := g.Admin.Dialer().Control(role, time.Minute)
	defer transport.CloseIdleConnections()
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return false, err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusInternalServerError {
		return false, fmt.Errorf("%s: %s", resp.Status, must(io.ReadAll(resp.Body)))
	}
	return resp.StatusCode != http.StatusUnauthorized && resp.StatusCode != http.StatusForbidden, nil
}

// calls lists those of a token's role.
func (g *rightsGrid) calls(token string) (uses []use) {
	for name := range strings.FieldsSeq(callsByRole()[must(auth.Peek(token)).GetRole()]) {
		uses = append(uses, use{name, func() (bool, error) {
			return g.knock(api.Role_ROLE_MATCHMAKER, "matchmaker-0", http.MethodPost, "/tess.v1."+name, token)
		}})
	}
	return uses
}

// reads lists the calls that read what is higgs's. The first two need only the dataset.
func (g *rightsGrid) reads(token string) []use {
	c, ctx := g.Admin.As(token), g.t.Context()
	return []use{
		callUse(ctx, c.Datasets.Open, &api.OpenRequest{Dataset: "calib", Path: "gain"}),
		callUse(ctx, c.Tasks.Submit, &api.SubmitRequest{Spec: overCalib()}),
		callUse(ctx, c.Tasks.Rehearse, &api.RehearseRequest{Task: g.task}),
		callUse(ctx, c.Tasks.Jobs, &api.JobsRequest{Task: g.task}),
		callUse(ctx, c.Tasks.Show, &api.ShowRequest{Task: g.task}),
	}
}

func overCalib() *api.TaskSpec {
	return &api.TaskSpec{Datasets: []string{"calib"}, Program: &api.Program{Command: []string{"cat", "{input}"}}}
}

func callUse[Req, Resp any](ctx context.Context, call func(context.Context, Req) (Resp, error), req Req) use {
	return use{fmt.Sprintf("%T", req), func() (bool, error) {
		_, err := call(ctx, req)
		if connect.CodeOf(err) == connect.CodePermissionDenied {
			return false, nil
		}
		return true, err
	}}
}

// tokensIn finds all that some answers hold, by field.
func tokensIn(answers ...proto.Message) map[string]string {
	found := map[string]string{}
	for _, answer := range answers {
		_ = protorange.Range(answer.ProtoReflect(), func(at protopath.Values) error {
			text, _ := at.Index(-1).Value.Interface().(string)
			for _, step := range slices.Backward(at.Path) {
				if field := step.FieldDescriptor(); field != nil && auth.KeyID(text) != 0 {
					found[fmt.Sprint(field.Parent().Name(), ".", field.Name())] = text
					break
				}
			}
			return nil
		})
	}
	return found
}

// inputs gets a capability for the dataset's file in each way that a user can.
func (g *rightsGrid) inputs(token string) map[string]string {
	c, ctx := g.Admin.As(token), g.t.Context()
	own := must(c.Tasks.Submit(ctx, &api.SubmitRequest{Spec: overCalib()})).GetTask()
	return map[string]string{
		"Open's capability":     tokensIn(must(c.Datasets.Open(ctx, &api.OpenRequest{Dataset: "calib", Path: "gain"})))["Input.capability"],
		"Rehearse's capability": tokensIn(must(c.Tasks.Rehearse(ctx, &api.RehearseRequest{Task: own})))["Input.capability"],
	}
}

// capabilities gets all those of a token's role.
func (g *rightsGrid) capabilities(token string) (found map[string]string) {
	c, ctx, claims := g.Admin.As(token), g.t.Context(), must(auth.Peek(token))
	switch claims.GetRole() {
	case api.Role_ROLE_USER:
		found = tokensIn(must(c.Tasks.Reserve(ctx, &api.ReserveRequest{Size: 1})), must(c.Tasks.Jobs(ctx, &api.JobsRequest{Task: g.task, WithPieces: true})),
			must(c.Tasks.Show(ctx, &api.ShowRequest{Task: g.task})), must(c.Tasks.Rehearse(ctx, &api.RehearseRequest{Task: g.task})), g.packs(token))
		maps.Copy(found, g.inputs(token))
	case api.Role_ROLE_ADMIN:
		found = tokensIn(must(c.Releases.ReserveBuild(ctx, new(api.ReserveBuildRequest))))
	case api.Role_ROLE_SITE:
		entered := must(api.NewGridClient(c.Connect()).Enter(ctx, &api.EnterRequest{Pilot: fmt.Sprint("p", g.pilots), AllCaches: true}))
		found = tokensIn(entered, g.takeJob(claims.GetOnlyUser(), entered.GetSession()), must(c.Releases.ForSite(ctx, new(api.ForSiteRequest))))
	default:
	}
	for field := range strings.FieldsSeq(capabilitiesByRole()[claims.GetRole()]) {
		if found[field] == "" {
			g.t.Fatalf("no call gave a %s", field)
		}
	}
	return found
}

// packs adds software, and finds what it is stored in.
func (g *rightsGrid) packs(token string) *api.FindPacksResponse {
	config, folder := g.Config, g.t.TempDir()
	config.Token = token
	if err := config.Save(g.Work + "/holder.yaml"); err != nil {
		g.t.Fatal(err)
	}
	data := make([]byte, 2*filetree.MaxInline)
	_, _ = rand.Read(data)
	g.Write(folder, "f", data)
	draft := must(filetree.Scan(g.t.Context(), []filetree.Source{{Entry: &filetree.Entry{Name: []byte("f"), Kind: filetree.Entry_KIND_FILE}, Data: data}}))
	g.Run("software", "add", "--config", "holder.yaml", must(auth.Peek(token)).GetName(), folder)
	return must(g.Admin.As(token).Software.FindPacks(g.t.Context(), &api.FindPacksRequest{Sample: draft.Sample(100)}))
}

// takeJob plays a pilot that is given a new job of a user's. Its session is renewed as it learns the directory.
func (g *rightsGrid) takeJob(user, session string) *api.SyncResponse {
	g.As(user).Run("submit", "--", "true")
	conns, all := relayconn.NewClient(g.Admin.Dialer(), time.Minute), new(api.SyncResponse)
	defer conns.Close()
	g.pilots++
	req := &api.SyncRequest{Incarnation: g.pilots, HoldS: 1, Machine: &api.Machine{Tags: api.BuildTags(), Total: &api.Resources{Cores: 1, MemoryBytes: 1 << 40, DiskBytes: 1 << 40}}}
	g.Eventually("a job is bound", func() bool {
		req.Seq++
		resp, err := conns.Sync(g.t.Context(), g.Process("r0-relay-0").Address, session, req)
		if err == nil {
			proto.Merge(all, resp)
			req.DirectoryEpoch = all.GetDirectory().GetEpoch()
		}
		return len(all.GetBindings()) > 0
	})
	return all
}

// tried takes each capability to the server that it is for.
func (g *rightsGrid) tried(capabilities map[string]string) (uses []use) {
	for field, token := range capabilities {
		uses = append(uses, use{field, func() (bool, error) {
			switch c := must(auth.Peek(token)); {
			case c.GetRole() == api.Role_ROLE_PILOT:
				return g.knock(api.Role_ROLE_RELAY, "r0-relay-0", http.MethodGet, relayconn.Path, token)
			case c.GetRole() == api.Role_ROLE_SITE:
				return g.knock(api.Role_ROLE_RELAY, "r0-relay-0", http.MethodGet, api.BuildPath+"none", token)
			case c.GetReadPrefix() != "" || c.GetWriteObject() != "":
				return g.knock(api.Role_ROLE_STORE, "store-0", http.MethodGet, storeclient.ObjectPath, token)
			}
			return g.knock(api.Role_ROLE_CACHE, "r0-cache-0", http.MethodPost, "/v1/saved", token)
		}})
	}
	return uses
}
