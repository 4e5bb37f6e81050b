package frontend

import (
	"context"

	"example.org/tess/internal/control/replica"
)

// An Outage keeps the newest state from being told. Read then gives the last that has been, which has every acknowledged change.
type Outage struct {
	Told  *replica.Still
	Cause error
}

type outageKey struct{}

// During returns the context of a request that is served during an outage.
func During(ctx context.Context, o Outage) context.Context {
	return context.WithValue(ctx, outageKey{}, o)
}

// OutageOf is zero unless ctx comes from During.
func OutageOf(ctx context.Context) Outage {
	o, _ := ctx.Value(outageKey{}).(Outage)
	return o
}
