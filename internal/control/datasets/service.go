// Package datasets answers the Datasets service on the leading matchmaker. It lists the origins' archives, decides which names
// are one file and which files have been read before, and gives each file its hash only from copies that agree.
package datasets

import (
	"context"
	"net/http"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/turn"
)

// Config names the parts that a service works with.
type Config struct {
	Withdraw func(ctx context.Context, shares []uint64, untilMs int64) error // if set, it ends the capabilities of some shares

	// LogQuotas gives the queue the groups' quotas if they have changed.
	LogQuotas func(context.Context) error

	Front *frontend.Server
	Live  Live
	// Outputs fills a listing with a task's outputs, which are not removed until release is called.
	Outputs func(context.Context, *api.AddDatasetRequest, *Listing) (release func(), err error)
	// Warnings says what a dataset that is made of outputs has lost, or never had.
	Warnings func(context.Context, pebble.Reader, *catalog.Header) ([]string, error)
}

// Live is what only the leader's dispatcher knows.
type Live interface {
	// WarmBytes says how much of the files each region holds.
	WarmBytes(ctx context.Context, files []uint64, sizes []int64) map[string]int64
	// Foresee has the planner look at the catalogue soon.
	Foresee()
}

// A Service serves datasets to users, and the origins' questions about each other's copies.
type Service struct {
	Config
	origins  *http.Client
	disputed sync.Map // by auditedCopy: each catalog.Dispute that this leader has found

	missedRead  sync.Map // the origins that have been left out of a first read since the last round of HashAhead
	doubtedAt   sync.Map // by origin: when it was last left out of one, or found to differ
	withdrawing sync.Map // by user: a *rate.Limiter

	rights turn.Lock // keeps a share from coming between a look at who owns or reads a name, and the command that rests on it
}

// New returns a service.
func New(cfg Config) *Service {
	n := cfg.Front.Node
	origins := n.Dialer.Bulk(api.Role_ROLE_ORIGIN)
	origins.DisableKeepAlives = true
	return &Service{Config: cfg, origins: dial.WithToken(origins, func() string { return n.Token(auth.Data) })}
}

func invalid(format string, args ...any) error {
	return record.Refuse(record.ErrInvalid, format, args...)
}
