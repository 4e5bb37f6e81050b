package matchmaker

import "context"

// useHugePages has none to use. No matchmaker runs here, but the admin's commands link this package.
func useHugePages(context.Context, func() bool) {}
