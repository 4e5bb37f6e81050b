//go:build !linux

package shelf

import "os"

func startWriteback(*os.File) {}
