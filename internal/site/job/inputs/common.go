package inputs

import (
	"cmp"
	"context"
	"slices"

	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

// withCommon adds the files of --with to inputs of any form. They are whole copies, since few readers of models take a URL.
type withCommon struct {
	Inputs
	common *staged
	first  int // the number of the first of them
}

func (in withCommon) Disk() int64  { return in.Inputs.Disk() + in.common.Disk() }
func (in withCommon) Check() error { return cmp.Or(in.Inputs.Check(), in.common.Check()) }

func (in withCommon) Unread() local.Items {
	return slices.Concat(in.Inputs.Unread(), in.common.Unread())
}

func (in withCommon) Await(ctx context.Context, box *sandbox.Sandbox, step int) error {
	if err := in.common.Await(ctx, box, step); err != nil {
		return err
	}
	return in.Inputs.Await(ctx, box, step)
}

func (in withCommon) Name(i int) string {
	if i >= in.first {
		return in.common.Name(i - in.first)
	}
	return in.Inputs.Name(i)
}

func (in withCommon) Close(linger func(end func())) {
	in.common.Close(nil)
	in.Inputs.Close(linger)
}
