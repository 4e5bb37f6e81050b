//go:build !linux

package destination

import "os"

func uncache(*os.File) {}
