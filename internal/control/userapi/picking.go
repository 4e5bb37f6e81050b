package userapi

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/syntax/glob"
)

// memberPicker tells which of a dataset's members a pattern picks. Among outputs it picks what it would of their task.
func memberPicker(ctx context.Context, r pebble.Reader, members func(func(catalog.Member) (bool, error)) error, pattern string) (func(catalog.Member, *api.File) bool, error) {
	if pattern == "" {
		return func(catalog.Member, *api.File) bool { return true }, nil
	}
	isOutput := func(f *api.File) bool { task, _ := f.Maker(); return task != 0 }
	inSteps := false
	err := members(func(m catalog.Member) (bool, error) {
		f, err := catalog.File(r, m.File)
		inSteps = err == nil && isOutput(f) && glob.StepsByName(f.GetPath(), false).InJob
		return !inSteps, cmp.Or(err, ctx.Err())
	})
	return func(m catalog.Member, f *api.File) bool {
		return glob.Picks(pattern, cmp.Or(m.Name, f.GetPath())) || isOutput(f) && glob.StepsByName(f.GetPath(), inSteps).Picks(pattern, f.GetPath())
	}, err
}
