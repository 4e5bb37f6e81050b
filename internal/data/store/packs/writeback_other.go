//go:build !linux

package packs

import "os"

func startWriteback(*os.File) {}
