//go:build !linux

package packs

import "os"

func uncache(*os.File, int64, int64) {}
