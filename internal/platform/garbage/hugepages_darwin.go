package garbage

import "context"

// UseHugePages has none to use here.
func UseHugePages(context.Context, func() bool) {}
