package record

import "errors"

// ErrNewer marks a machine's failure at a command of a later release.
var ErrNewer = errors.New("upgrade tess")
