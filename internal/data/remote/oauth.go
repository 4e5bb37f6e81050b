package remote

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"example.org/tess/internal/syntax/textfile"
)

const (
	providerPatience = 30 * time.Second
	providerRest     = 5 * time.Second // after a failure
	// doubtRest is the age from which a token that a server has refused is replaced. The refusal may be of the path.
	doubtRest = time.Minute
	// untoldLife stands for the life of a token whose provider does not tell it.
	untoldLife = 10 * time.Minute
)

// A renewer gets tokens by the client credentials grant. It asks for the next at half of one's life, and
// holds up no request meanwhile, so the provider may be down for the other half.
type renewer struct {
	fetch func(context.Context) (*oauth2.Token, error)

	mu                sync.Mutex
	held              string
	got, due, expires time.Time
	asking            chan struct{} // closed when the provider has answered
	failure           error
}

func newRenewer(a Access) (*renewer, error) {
	_, err := readOAuth(a.OAuth)
	return &renewer{fetch: a.fetchToken}, err
}

func readOAuth(file string) (*clientcredentials.Config, error) {
	var client struct {
		TokenURL string `yaml:"token_url"`
		ID       string `yaml:"client_id"`
		Secret   string `yaml:"client_secret"`
		Scope    string `yaml:"scope"`
		Audience string `yaml:"audience"`
	}
	if err := textfile.ReadYAML(file, &client); err != nil {
		return nil, err
	}
	if u, err := url.Parse(client.TokenURL); err != nil || u.Scheme != "https" || u.Host == "" {
		return nil, textfile.BadKey(file, "token_url", "must be a URL that starts with https://")
	} else if client.ID == "" {
		return nil, textfile.BadKey(file, "client_id", "is missing")
	} else if client.Secret == "" {
		return nil, textfile.BadKey(file, "client_secret", "is missing")
	}
	config := &clientcredentials.Config{TokenURL: client.TokenURL, ClientID: client.ID, ClientSecret: client.Secret, Scopes: strings.Fields(client.Scope)}
	if client.Audience != "" {
		config.EndpointParams = url.Values{"audience": {client.Audience}}
	}
	return config, nil
}

// fetchToken trusts the system's authorities too: a provider has a certificate for browsers.
func (a Access) fetchToken(ctx context.Context) (*oauth2.Token, error) {
	config, err := readOAuth(a.OAuth)
	if err != nil {
		return nil, err
	}
	trusted, err := x509.SystemCertPool()
	if err == nil && a.CA != "" {
		err = addAuthorities(trusted, a.CA)
	}
	if err != nil {
		return nil, err
	}
	transport := a.newTransport(&tls.Config{RootCAs: trusted})
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	token, err := config.Token(context.WithValue(ctx, oauth2.HTTPClient, client))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok { // users see the error, and its text may repeat the secret
		err = fmt.Errorf("it answers %q", strings.TrimSpace(refusal.Response.Status+" "+refusal.ErrorCode))
	}
	if err != nil {
		return nil, fmt.Errorf("get a token from %s: %w", config.TokenURL, err)
	}
	return token, nil
}

func (r *renewer) token(ctx context.Context) (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asking == nil && !time.Now().Before(r.due) {
		r.asking = make(chan struct{})
		go r.renew()
	}
	if time.Now().Before(r.expires) {
		return r.held, nil
	}
	if answered := r.asking; answered != nil {
		r.mu.Unlock()
		select {
		case <-answered:
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
	if err := errors.Join(ctx.Err(), r.failure); err != nil {
		return "", err
	}
	return r.held, nil
}

func (r *renewer) renew() {
	ctx, cancel := context.WithTimeout(context.Background(), providerPatience)
	defer cancel()
	token, err := r.fetch(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.asking)
	now := time.Now()
	r.asking, r.failure, r.due = nil, err, now.Add(providerRest)
	if err == nil {
		life := untoldLife
		if !token.Expiry.IsZero() {
			life = token.Expiry.Sub(now)
		}
		r.held, r.got, r.due, r.expires = token.AccessToken, now, now.Add(life/2), now.Add(life)
	}
}

// doubt notes that a server has refused a request, as it does when the provider has changed its keys.
func (r *renewer) doubt() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if soon := r.got.Add(doubtRest); r.failure == nil && soon.Before(r.due) {
		r.due = soon
	}
}
