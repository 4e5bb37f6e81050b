// Package e2e tests whole grids of real processes from outside, through the command line and the wire.
package e2e
