//go:build !linux

package store

import (
	"net"
	"time"
)

// waitedInKernel is unknown here. Stores run on Linux.
func waitedInKernel(net.Conn) time.Duration { return 0 }
