package registry_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

// brokeredLogin serves a grid's Login, whose provider wants the secret "hush". It answers a device code other than "good" with an error of that name.
func brokeredLogin(t *testing.T) (_ *nodetest.Grid, _ api.LoginClient, begun *atomic.Int64) {
	t.Helper()
	begun = new(atomic.Int64)
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch {
		case r.Method == http.MethodGet:
			fmt.Fprintf(w, `{"issuer": "http://%s", "token_endpoint": "http://%[1]s/token", "device_authorization_endpoint": "http://%[1]s/device"}`, r.Host)
		case r.FormValue("client_secret") != "hush" || r.FormValue("scope") != "openid":
			w.WriteHeader(http.StatusUnauthorized)
		case r.URL.Path == "/device":
			begun.Add(1)
			fmt.Fprint(w, `{"device_code": "good", "user_code": "ABCD", "verification_uri": "there"}`)
		case r.FormValue("device_code") == "good" && strings.HasSuffix(r.FormValue("grant_type"), ":device_code"):
			fmt.Fprint(w, `{"access_token": "a", "id_token": "i"}`)
		default:
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(w, `{"error": %q, "error_description": %q}`, r.FormValue("device_code"), r.Form.Encode())
		}
	}))
	t.Cleanup(provider.Close)
	g := nodetest.New(t, nil)
	must(t, g.Registry.Log(t.Context(), func(s *registry.State) {
		s.Directory.Layout.Login = &api.Provider{Issuer: provider.URL, ClientId: "tess", ClientSecret: "hush"}
	}))
	_, handler := g.Registry.Login(g.Matchmaker.Dialer)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return g, api.NewLoginClient(server.Client(), server.URL), begun
}

func TestACallerWithNoTokenLearnsNoClientSecret(t *testing.T) {
	_, login, _ := brokeredLogin(t)
	expect := func(want string) func(any, error) {
		return func(answer any, err error) {
			t.Helper()
			if got := fmt.Sprint(answer, err); strings.Contains(got, "hush") || !strings.Contains(got, want) {
				t.Errorf("got %s; want %s, and no secret", got, want)
			}
		}
	}
	expect("upgrade")(login.GetProvider(t.Context(), new(api.GetProviderRequest)))
	expect("brokered")(login.GetProvider(t.Context(), &api.GetProviderRequest{KnowsBrokered: true}))
	expect("ABCD")(login.BeginDevice(t.Context(), new(api.BeginDeviceRequest)))
	for code, want := range map[string]string{"good": "id_token", "slow_down": "true", "access_denied": "access_denied"} {
		expect(want)(login.PollDevice(t.Context(), &api.PollDeviceRequest{DeviceCode: code}))
	}
	if polled, err := login.PollDevice(t.Context(), &api.PollDeviceRequest{DeviceCode: "authorization_pending"}); err != nil || polled.Tokens != nil || polled.SlowDown {
		t.Errorf("before the person has confirmed: %v, %v", polled, err)
	}
}

func TestStrangersCannotFloodTheLoginProvider(t *testing.T) {
	_, login, begun := brokeredLogin(t)
	start := time.Now()
	for range 110 {
		_, err := login.BeginDevice(t.Context(), new(api.BeginDeviceRequest))
		must(t, err)
	}
	if allowed := 101 + 5*time.Since(start).Seconds(); float64(begun.Load()) > allowed {
		t.Errorf("the provider got %d requests, and the limit allows %.0f", begun.Load(), allowed)
	}
}

func TestOnlyMatchmakersAreSentTheClientSecret(t *testing.T) {
	g, _, _ := brokeredLogin(t)
	_, public, err := auth.NewKey()
	must(t, err)
	for _, role := range []api.Role{api.Role_ROLE_ORIGIN, api.Role_ROLE_MATCHMAKER} {
		ctx := auth.WithCaller(t.Context(), &api.Claims{Role: role, Name: "new-" + role.Word(), Id: role.Word()})
		grant, err := g.Registry.Join(ctx, &api.JoinRequest{Role: role, Address: g.Matchmaker.Address, PublicKey: public, Proves: true})
		must(t, err)
		watched, err := g.Registry.Watch(ctx, new(api.WatchRequest))
		must(t, err)
		for _, d := range []*api.Directory{grant.Directory, watched.Directory} {
			if secret := d.Layout.Login.ClientSecret; (secret != "") != (role == api.Role_ROLE_MATCHMAKER) {
				t.Errorf("a %s was sent the secret %q", role.Word(), secret)
			}
		}
	}
}
