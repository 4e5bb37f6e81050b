package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// A guard is an endpoint and the only tokens that it may let in.
type guard struct {
	server   string
	audience auth.Audience
	roles    string
}

const servers = "matchmaker relay cache origin store"

// guards lists every endpoint that takes a token. A Connect method is found under its own name, or else its service's.
func guards(t *testing.T) map[string]guard {
	t.Helper()
	central := func(roles string) guard { return guard{"matchmaker-0", auth.Control, roles} }
	services := map[string]guard{
		"Grid": central(servers), "Grid.Enter": central("site"), "Grid.Renew": central("site"), "Admin": central("admin"), "Upkeep": central("admin site"),
		"Overview": central("user admin matchmaker"), "Tasks": central("user admin"), "Datasets": central("user admin"), "Software": central("user admin"),
		"Accounts": central("user admin site"), "Custody.SetHash": central("origin"), "Replicas": central("origin"), "Custody.Tombstones": central("store"), "Custody.DropCopies": central("store"),
		"Releases": central("admin"), "Releases.ForSite": central("site"), "Releases.FindBuild": central("relay"),
		"Secrets": central("user admin"), "Outputs": central("user admin"), "Outputs.Whereabouts": central("store"),
		"Live": central("user admin"), "Demand": central("site"), "Quorum": central("admin"), "Copies": central("user admin"),
		"Dispatch": central("relay"), "Stocks": central("relay"), "Warmth": central("cache"), "Custody.Ended": central("store cache"),
		"Relay": {"r0-relay-0", auth.Relay, "pilot"}, "Handouts": {"r0-relay-0", auth.Relay, "cache"}, "Archive": {"origin-0", auth.Data, "matchmaker"},
		"Trees": {"origin-0", auth.Data, "matchmaker origin"},
		"Tail":  {"store-0", auth.Store, "matchmaker"}, "Tail.Look": {"store-0", auth.Store, ""}, "Tail.Fetch": {"store-0", auth.Store, ""}, // these take only the authority's pass
	}
	all := map[string]guard{
		"POST /replica/messages":        central("matchmaker"),
		"POST /replica/v1/echo":         central("matchmaker"),
		"GET /v1/builds/0":              {"r0-relay-0", auth.Relay, "site"},
		"GET /v1/trees/1":               {"origin-0", auth.Data, "origin"},
		"GET /v1/backup":                central("admin"),
		"PUT /v1/object":                {"store-0", auth.Store, "capability"},
		"POST /v1/object":               {"store-0", auth.Store, "capability"},
		"GET /v1/object":                {"store-0", auth.Store, "capability"},
		"POST /v1/object/suspect":       {"store-0", auth.Store, "capability"},
		"POST /v1/deliver":              {"store-0", auth.Store, "matchmaker"},
		"PUT /v1/copy":                  {"store-0", auth.Store, "store"},
		"POST /v1/holds":                {"store-0", auth.Store, "store"},
		"POST /v2/checkpoint-copies":    {"store-0", auth.Data, "cache"},
		"GET /v1/checkpoints/1/0/1/2/0": {"store-0", auth.Data, "capability"},
		"POST /v1/members":              {"r0-cache-0", auth.Data, "cache"},
		"POST /v1/pace":                 {"r0-cache-0", auth.Data, "cache"},
		"GET /v1/checkpoints/1/0":       {"r0-cache-0", auth.Data, "capability"},
		"POST /v1/checkpoints/1/0":      {"r0-cache-0", auth.Data, "capability"},
		"DELETE /v1/checkpoints/1/0":    {"r0-cache-0", auth.Data, "capability"},
		"GET /v1/checkpoints/1/0/1/1/0": {"r0-cache-0", auth.Data, "capability"},
		"PUT /v1/parts/1/0/0/1/0":       {"r0-cache-0", auth.Data, "capability"},
		"GET /v1/parts/1/0/0/1/0":       {"r0-cache-0", auth.Data, "capability"},
		"DELETE /v1/parts/1/0":          {"r0-cache-0", auth.Data, "capability"},
		"PUT /v1/checkpoints/1/0/1/1/0": {"r0-cache-0", auth.Data, "capability"},
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("tess.v1", func(f protoreflect.FileDescriptor) bool {
		for i := range f.Services().Len() {
			s := f.Services().Get(i)
			for j := range s.Methods().Len() {
				method := string(s.Methods().Get(j).Name())
				d, ok := services[string(s.Name())+"."+method]
				if !ok {
					d, ok = services[string(s.Name())]
				}
				if ok {
					all["POST /"+string(s.FullName())+"/"+method] = d
				} else if s.Name() != "Login" {
					t.Errorf("this test does not say who may call %s.%s", s.Name(), method)
				}
			}
		}
		return true
	})
	return all
}

func TestEveryEndpointRefusesWrongTokens(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	identity := new(api.Identity)
	if err := proto.Unmarshal(must(os.ReadFile(filepath.Join(g.Process("matchmaker-0").Dir, "identity"))), identity); err != nil {
		t.Fatal(err)
	}
	keys := auth.NewKeyring(identity.Grant.Keys)
	// With a matchmaker's certificate, a server's token is judged by its role alone.
	dialer, key := must(dial.New(identity.Ca, "")), must(x509.ParsePKCS8PrivateKey(identity.PrivateKey))
	dialer.Show(func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &tls.Certificate{Certificate: [][]byte{identity.Grant.Certificate}, PrivateKey: key}, nil
	})
	clients := map[string]*http.Client{}
	for _, p := range g.Processes() {
		clients[p.Name] = &http.Client{Transport: dialer.Bulk(api.ParseRole(p.Role))}
		defer clients[p.Name].CloseIdleConnections()
	}
	for endpoint, d := range guards(t) {
		tokens := map[string]string{"no token": "", "a made-up token": "tess1.AAAA"}
		for _, audience := range auth.Audiences(api.Role_ROLE_MATCHMAKER) {
			for number := range api.Role_name {
				claims := &api.Claims{Role: api.Role(number), Name: "someone", Region: "r0", Site: "r0-s0"}
				what := claims.Role.Word() + " token for " + string(audience)
				if audience == d.audience && slices.Contains(strings.Fields(d.roles), claims.Role.Word()) {
					what, claims.ExpiresMs = "expired "+what, 1
				}
				tokens[what] = keys.Sign(audience, claims)
			}
		}
		method, path, _ := strings.Cut(endpoint, " ")
		for what, token := range tokens {
			req := must(http.NewRequestWithContext(t.Context(), method, "https://"+g.Process(d.server).Address+path, strings.NewReader("{}")))
			req.Header.Set("Content-Type", "application/json")
			auth.SetBearer(req, token)
			resp := must(clients[d.server].Do(req)) //nolint:bodyclose // closed on the next line
			resp.Body.Close()
			if resp.StatusCode != http.StatusUnauthorized && resp.StatusCode != http.StatusForbidden {
				t.Errorf("%s on %s with %s: %s", endpoint, d.server, what, resp.Status)
			}
		}
	}
}
