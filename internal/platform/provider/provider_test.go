package provider

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/oauth2"

	"example.org/tess/api"
)

const secret = "hu+sh: %"

// A mock demands PKCE, and takes a secret only in the place that wants names.
type mock struct {
	offers, wants string
	challenge     string
	rejected      int
}

func (m *mock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	fail := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"error": %q, "error_description": %q}`, code, fmt.Sprint("saw ", r.Header.Get("Authorization"), r.Form.Encode()))
	}
	_, escaped, _ := r.BasicAuth()
	inHeader, _ := url.QueryUnescape(escaped)
	sent := map[[2]string]string{{"", ""}: "none", {secret, ""}: "basic", {"", secret}: "post"}[[2]string{inHeader, r.FormValue("client_secret")}]
	switch {
	case r.Method == http.MethodGet:
		fmt.Fprintf(w, `{"issuer": "http://%s/", "token_endpoint": "http://%[1]s/token", "device_authorization_endpoint": "http://%[1]s/device",
			"code_challenge_methods_supported": ["S256"], "token_endpoint_auth_methods_supported": [%s]}`, r.Host, m.offers)
	case sent != m.wants:
		m.rejected++
		fail(http.StatusBadRequest, "invalid_client")
	case r.URL.Path == "/device":
		m.challenge = r.FormValue("code_challenge")
		fmt.Fprint(w, `{"device_code": "good", "user_code": "ABCD", "verification_uri": "there"}`)
	case r.FormValue("device_code") != "good" || oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) != m.challenge:
		fail(http.StatusBadRequest, "invalid_grant")
	default:
		fmt.Fprint(w, `{"access_token": "a", "id_token": "i"}`)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestALoginUsesPKCEAndTheAuthenticationThatTheProviderTakes(t *testing.T) {
	const basic, both = `"client_secret_basic"`, `"client_secret_basic", "client_secret_post"`
	for _, c := range []struct {
		offers, wants string
		rejections    int // for each of two leaders
	}{{basic, "basic", 0}, {both, "post", 0}, {both, "basic", 1}, {"", "basic", 1}, {"", "post", 0}, {basic, "post", 1}, {basic, "none", 0}} {
		m := &mock{offers: c.offers, wants: c.wants}
		server := httptest.NewServer(m)
		client := &api.Provider{ClientId: "tess", ClientSecret: secret}
		if c.wants == "none" {
			client.ClientSecret = ""
		}
		code := must(must(Discover(t.Context(), server.Client(), server.URL+"/")).Begin(t.Context(), client))
		next := must(Discover(t.Context(), server.Client(), server.URL+"/"))
		_, err := next.Poll(t.Context(), client, "bad")
		if said := fmt.Sprint(err); !strings.Contains(said, "invalid_grant") || strings.Contains(said, "saw") != (c.wants == "none") {
			t.Errorf("%v: a bad code gives %v; the request may be repeated only if it has no secret", c, err)
		}
		polled, err := next.Poll(t.Context(), client, code.GetDeviceCode())
		if server.Close(); polled.GetTokens().GetIdToken() != "i" || m.rejected != 2*c.rejections {
			t.Errorf("%v: got %v, %v after %d rejections", c, polled, err, m.rejected)
		}
	}
}

func TestAMisspeltIssuerIsRefusedWithTheRightOne(t *testing.T) {
	server := httptest.NewServer(new(mock))
	defer server.Close()
	_, err := Discover(t.Context(), server.Client(), server.URL)
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), `"`+server.URL+`/"`) {
		t.Errorf("got %v", err)
	}
}
