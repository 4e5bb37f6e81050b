package nodetest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// FreePorts returns the first of n free ports in a row on 127.0.0.1, for an outside program that listens nowhere else.
func FreePorts(t testing.TB, n int) int {
	t.Helper()
	const lowest, highest = 20000, 30000 // below those of outgoing connections
	for free, port := 0, lowest+rand.IntN(highest-lowest-1000); port < highest; port++ {
		l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			free = 0
			continue
		}
		l.Close()
		free++
		if free == n {
			return port - n + 1
		}
	}
	t.Fatalf("found no %d free ports in a row", n)
	return 0
}
