package web

import (
	"net/http"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
)

// WithHistory returns the page over a grid, and the means to give it samples from any time.
func WithHistory(c *client.Client) (pages http.Handler, record func(time.Time, []*api.RegionState)) {
	s := &server{grid: c, history: &history{}, templates: parseTemplates()}
	return s.handler(), s.history.record
}

const SampleEvery = sampleEvery
