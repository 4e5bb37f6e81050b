//go:build !linux

package pebbleio

// Uncache does nothing here.
func Uncache(interface{ Fd() uintptr }, int64, int64) {}
