package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// failingPolls gives a code for ten minutes, and fails its polls until a time.
type failingPolls struct {
	code  connect.Code
	until time.Time
	polls int
}

func (*failingPolls) BeginDevice(context.Context, *api.BeginDeviceRequest) (*api.DeviceCode, error) {
	return &api.DeviceCode{IntervalS: 1, LifeS: 600}, nil
}

func (f *failingPolls) PollDevice(context.Context, *api.PollDeviceRequest) (*api.PollDeviceResponse, error) {
	if f.polls++; time.Now().Before(f.until) {
		return nil, connect.NewError(f.code, errors.New("no"))
	}
	return &api.PollDeviceResponse{Tokens: new(api.ExchangeRequest)}, nil
}

func TestALoginOutlastsAnOutageButNotARefusalOrItsCode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			code      connect.Code
			lasts     time.Duration
			works     bool
			mostPolls int
		}{{connect.CodeUnavailable, 5 * time.Minute, true, 15}, {connect.CodeUnavailable, time.Hour, false, 25}, {connect.CodeFailedPrecondition, time.Minute, false, 1}} {
			via := &failingPolls{code: c.code, until: time.Now().Add(c.lasts)}
			if _, err := deviceFlow(t.Context(), via, io.Discard); (err == nil) != c.works || via.polls > c.mostPolls {
				t.Errorf("%v: %v after %d polls", c, err, via.polls)
			}
		}
	})
}
