// Package client is the Go client of a tess grid.
//
//	c, err := client.Open("") // $TESS_CONFIG
//	task, err := c.Submit(ctx, client.Submission{Spec: spec, Send: []client.File{{Path: "analyse.py"}}})
//	_, err = c.Wait(ctx, task.Task, nil)
//	_, err = c.Get(ctx, task.Task, "results", client.GetOptions{})
//
// The methods of [Client] do what takes several calls; its fields give the plain calls of the API.
// Errors from the grid are Connect errors. Their codes unavailable and resource_exhausted mean
// "later", and are returned only once the client's patience has run out.
package client

import (
	"crypto/rand"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/dial"
)

// DefaultPatience is how long a call is retried, unless [Client.WithPatience] says otherwise.
const DefaultPatience = 30 * time.Second

// Client calls one grid as one user. It is safe for concurrent use.
type Client struct {
	Tasks    api.TasksClient
	Datasets api.DatasetsClient
	Software api.SoftwareClient
	Accounts api.AccountsClient
	Outputs  api.OutputsClient
	Overview api.OverviewClient
	Admin    api.AdminClient
	Releases api.ReleasesClient
	Upkeep   api.UpkeepClient

	*connections
	token       string
	patience    time.Duration
	notes       func(string)
	expectFiles uint64
	meta        map[string]string
	group       string
}

// connections is what the clients made by As and WithPatience share.
type connections struct {
	unkept      atomic.Bool
	ca          []byte
	dialer      *dial.Dialer
	matchmakers http.RoundTripper
	bulk        *http.Transport
	stores      *storeclient.Client
	directory   atomic.Pointer[api.Directory] // the stores that the grid last named
	cache       cache
	noted       sync.Once
	recent      atomic.Bool // the grid is known not to be too old
}

// Open is [LoadConfig] and then [New].
func Open(path string) (*Client, error) {
	cfg, err := LoadConfig(path)
	if err != nil {
		return nil, err
	}
	return New(cfg)
}

// New makes a client. It connects on first use.
func New(cfg Config) (*Client, error) {
	ca, err := cfg.authority()
	if err != nil {
		return nil, err
	}
	dialer, err := dial.New(ca, cfg.Proxy)
	if err != nil {
		return nil, err
	}
	c := Over(dialer, func() []string { return cfg.Matchmakers })
	c.ca = ca
	return c.As(cfg.Token), nil
}

// Over makes a client with no token for one of the grid's own servers, which has a dialer already.
func Over(dialer *dial.Dialer, matchmakers func() []string) *Client {
	shared := &connections{
		dialer:      dialer,
		matchmakers: dialer.Matchmakers(matchmakers),
		bulk:        dialer.Bulk(api.Role_ROLE_STORE),
	}
	shared.stores = storeclient.New(&http.Client{Transport: shared.bulk}, shared.directory.Load)
	shared.stores.GiveUpAfter = DefaultPatience
	return (&Client{connections: shared}).client("", DefaultPatience)
}

// As returns a client for another token that shares c's connections.
func (c *Client) As(token string) *Client { return c.client(token, c.patience) }

// WithPatience returns a client that shares c's connections and retries each call for d.
// With 0 it tries once.
func (c *Client) WithPatience(d time.Duration) *Client { return c.client(c.token, d) }

// WithNotes returns a client that shares c's connections, and tells fn what each file of a retry or a merge has replaced,
// and which names an upload leaves out.
func (c *Client) WithNotes(fn func(sentence string)) *Client {
	noting := *c
	noting.notes = fn
	return &noting
}

func (c *Client) note(sentences ...string) {
	for i := 0; i < len(sentences) && c.notes != nil; i++ {
		c.notes(sentences[i])
	}
}

// client returns a copy of c, with all its options, that calls with this token and patience.
func (c *Client) client(token string, patience time.Duration) *Client {
	c = new(*c)
	c.token, c.patience = token, patience
	web, url, option := c.Connect()
	c.Tasks = api.NewTasksClient(web, url, option)
	c.Datasets = api.NewDatasetsClient(web, url, option)
	c.Software = api.NewSoftwareClient(web, url, option)
	c.Outputs = api.NewOutputsClient(web, url, option)
	c.Accounts = api.NewAccountsClient(web, url, option)
	c.Overview = api.NewOverviewClient(web, url, option)
	fenced := connect.WithInterceptors(fencing(api.NewAdminClient(web, url, option), api.NewUpkeepClient(web, url, option)), connect.UnaryInterceptorFunc(c.notingUnkept))
	c.Upkeep = api.NewUpkeepClient(web, url, fenced, option)
	c.Admin, c.Releases = api.NewAdminClient(web, url, fenced, option), api.NewReleasesClient(web, url, fenced, option)
	return c
}

// Connect returns the arguments of any api.New...Client, for a service that has no field here.
func (c *Client) Connect() (*http.Client, string, connect.ClientOption) {
	web := dial.WithToken(c.matchmakers, func() string { return c.token })
	return web, dial.MatchmakerURL,
		connect.WithClientOptions(
			connect.WithInterceptors(connect.UnaryInterceptorFunc(takingTurns), retrying(c.patience), c.refusingOldGrids(api.NewSecretsClient(web, dial.MatchmakerURL))),
			connect.WithAcceptCompression("gzip", nil, nil), // it costs the leader more than it saves
		)
}

// Dialer reaches the grid's other servers, such as a region's caches.
func (c *Client) Dialer() *dial.Dialer { return c.dialer }

// Close closes the idle connections, which are shared with clients made by As and WithPatience.
func (c *Client) Close() {
	(&http.Client{Transport: c.matchmakers}).CloseIdleConnections()
	c.bulk.CloseIdleConnections()
}

// NewKey makes up a key, which makes repeating a request harmless.
func NewKey() string { return rand.Text() }
