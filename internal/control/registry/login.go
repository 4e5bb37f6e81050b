package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/provider"
)

const (
	// LoginLife is how long a login lasts. Tasks are the user's by name, so they outlive it.
	LoginLife       = 24 * time.Hour
	maxLoginRequest = 64 << 10
	providerTimeout = 10 * time.Second
)

func checkProvider(p *api.Provider) error {
	if p == nil {
		return nil
	}
	issuer, err := url.Parse(p.Issuer)
	if err != nil {
		return fmt.Errorf("login: %w", err)
	}
	if ip, _ := netip.ParseAddr(issuer.Hostname()); issuer.Scheme != "https" && (issuer.Scheme != "http" || !ip.IsLoopback()) {
		return fmt.Errorf("login: the issuer %q must be an https URL", p.Issuer)
	}
	if p.ClientId == "" {
		return errors.New("login: client_id is missing")
	}
	if len(p.AllowGroups) == 0 {
		return errors.New(`login: allow_groups must name the groups that may log in, or "*" for anyone whom the provider knows`)
	}
	p.UserClaim, p.GroupsClaim = cmp.Or(p.UserClaim, "sub"), cmp.Or(p.GroupsClaim, "groups")
	return nil
}

// login answers the Login service.
type login struct {
	*Service
	client        *http.Client
	begins, polls *rate.Limiter

	mu       sync.Mutex
	issuer   string
	provider *provider.Provider // of issuer
}

// Login returns the handler of the Login service, which needs no guard.
func (s *Service) Login(dialer *dial.Dialer) (string, http.Handler) {
	client := &http.Client{Timeout: providerTimeout, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	l := &login{Service: s, client: client, begins: rate.NewLimiter(beginsPerS, deviceBurst), polls: rate.NewLimiter(pollsPerS, deviceBurst)}
	return api.NewLoginHandler(l, connect.WithReadMaxBytes(maxLoginRequest))
}

// GetProvider implements api.LoginHandler.
func (l *login) GetProvider(_ context.Context, req *api.GetProviderRequest) (*api.Provider, error) {
	p, err := l.config()
	if p.GetClientSecret() == "" {
		return p, err
	}
	if !req.GetKnowsBrokered() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("logging in to this grid takes a release of tess after 0.7.0: upgrade yours"))
	}
	p = proto.CloneOf(p)
	p.ClientSecret, p.Brokered = "", true
	return p, nil
}

func (l *login) config() (*api.Provider, error) {
	if p := l.machine.State().Directory.Layout.Login; p != nil {
		return p, nil
	}
	return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("this grid has no login provider; ask an admin for a token"))
}

// Exchange implements api.LoginHandler.
func (l *login) Exchange(ctx context.Context, req *api.ExchangeRequest) (*api.IssueTokenResponse, error) {
	config, provider, err := l.discover(ctx)
	if err != nil {
		return nil, err
	}
	var claims map[string]any
	token, err := provider.Verifier(&oidc.Config{ClientID: config.ClientId}).Verify(ctx, req.IdToken)
	if err == nil {
		err = token.Claims(&claims)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	if req.GetAccessToken() != "" && provider.UserInfoEndpoint() != "" && lacksClaims(config, claims) {
		switch more, err := l.withUserInfo(ctx, provider, req.GetAccessToken(), claims); {
		case err == nil:
			claims = more
		case lacksName(config, claims) || needsGroups(config, l.machine.State().Directory.Layout):
			return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("ask the login provider for your name and groups: %w", err))
		default:
			slog.Warn("a login goes on without groups, since the provider will not name them", "subject", token.Subject, "error", err)
		}
	}
	given, _ := claims[config.UserClaim].(string)
	name, err := l.linkedName(ctx, &api.Person{Name: userName(given), Issuer: config.Issuer, Subject: token.Subject})
	if err != nil {
		return nil, err
	}
	paths := groupPaths(claims, config.GroupsClaim)
	state := l.machine.State()
	switch {
	case !admits(config, paths):
		err = fmt.Errorf("only members of %s may use this grid", strings.Join(config.AllowGroups, " or "))
	case config.UserClaim == "email" && claims["email_verified"] != true:
		err = errors.New("the provider has not verified your email address")
	case token.Subject == "":
		err = errors.New("the provider's token names no subject")
	case name == api.FirstAdmin || state.isRobot(name):
		err = fmt.Errorf("%w: ask an admin for a token", errRobot(name))
	}
	if err != nil {
		return nil, connect.NewError(connect.CodePermissionDenied, err)
	}
	groups := groupNames(config, paths)
	if err := state.checkClaims(&api.Claims{Role: api.Role_ROLE_USER, Name: name, Groups: groups}); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the provider's claim %q: %w", config.UserClaim, err))
	}
	// Nobody chooses their own subject, or an address that they cannot read.
	shown := name == given && (config.UserClaim == "sub" || config.UserClaim == "email")
	if earlier, _ := state.Keyring().Signed(auth.Control, req.EarlierToken); earlier.GetRole() == api.Role_ROLE_USER && earlier.GetName() == name {
		shown = shown || !state.Directory.Refuses(earlier)
	}
	l.changing.Lock() // a ban finds the account's names, so it gains none meanwhile, and no link takes this one before the token is made
	defer l.changing.Unlock()
	err = l.claimName(ctx, &api.Person{Name: name, Issuer: config.Issuer, Subject: token.Subject}, shown)
	if errors.Is(err, errNameTaken) {
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the name %s is in use on this grid, and not by your account %q; "+
			"if it is yours, an admin can say so with `tess admin link %[1]s SUBJECT`, where SUBJECT is that account", name, token.Subject))
	} else if errors.Is(err, errBanned) {
		return nil, connect.NewError(connect.CodePermissionDenied, err)
	} else if err != nil {
		return nil, err
	}
	state = l.machine.State()
	issued, err := state.issue(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: name, Groups: groups, LifetimeS: LoginLife.Seconds()}, api.Claims_HOLDER_LOGIN)
	if err != nil {
		return nil, err
	}
	return issued, l.date(state, issued)
}

// lacksClaims reports whether an ID token leaves out any that a login reads. A provider may keep those for its UserInfo.
func lacksClaims(config *api.Provider, claims map[string]any) bool {
	return lacksName(config, claims) || groupPaths(claims, config.GroupsClaim) == nil
}

func lacksName(config *api.Provider, claims map[string]any) bool {
	return claims[config.UserClaim] == nil || config.UserClaim == "email" && claims["email_verified"] == nil
}

// needsGroups reports whether a grid's admins count on its provider's groups: they admit by them, say where to find them, or give some a share.
func needsGroups(config *api.Provider, layout *api.Layout) bool {
	return !admits(config, nil) || config.GroupsClaim != "groups" || len(layout.GetGroups()) > 0
}

// withUserInfo adds the provider's other claims to those of an ID token.
func (l *login) withUserInfo(ctx context.Context, provider *provider.Provider, accessToken string, signed map[string]any) (claims map[string]any, err error) {
	info, err := provider.UserInfo(oidc.ClientContext(ctx, l.client), oauth2.StaticTokenSource(&oauth2.Token{AccessToken: accessToken}))
	if err != nil {
		return nil, err
	}
	if info.Subject == "" || info.Subject != signed["sub"] {
		return nil, errors.New("it answered for another account")
	}
	if err := info.Claims(&claims); err != nil {
		return nil, err
	}
	if signed["email"] != nil && signed["email"] != info.Email {
		delete(claims, "email_verified") // which is said of another address
	}
	maps.Copy(claims, signed)
	return claims, nil
}

func (l *login) discover(ctx context.Context) (*api.Provider, *provider.Provider, error) {
	config, err := l.config()
	if err != nil {
		return nil, nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if issuer := config.Issuer; l.issuer != issuer {
		found, err := provider.Discover(ctx, l.client, issuer)
		if err != nil {
			return nil, nil, err
		}
		l.issuer, l.provider = issuer, found
	}
	return config, l.provider, nil
}

// userName makes a name of a claim that cannot be one as it is: http://cilogon.org/serverA/users/12 becomes cilogon.org.serverA.users.12.
// Should two claims give one name, the second to log in is refused.
func userName(claim string) string {
	if checkName(claim) == nil {
		return claim
	}
	if _, rest, ok := strings.Cut(claim, "://"); ok {
		claim = rest
	}
	return strings.Join(strings.FieldsFunc(claim, func(r rune) bool { return checkName("a"+string(r)) != nil }), ".")
}
