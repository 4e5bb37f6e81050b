// Package api holds the wire formats of tess, version 1: protobuf messages and Connect services,
// which also answer plain HTTP/JSON, and the few rules that both ends must compute alike.
package api

//go:generate go tool -modfile=../tools/buf/go.mod buf generate .. --template ../buf.gen.yaml --output ..
