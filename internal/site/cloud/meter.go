package cloud

import (
	"cmp"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// A meter holds the first reading of each network card's counter. Loopback, bridges and tunnels have no device, and are left out.
type meter map[string]int64

func newMeter() meter {
	m := meter{}
	devices, _ := filepath.Glob(cmp.Or(os.Getenv("TESS_SYS_NET"), "/sys/class/net") + "/*/device")
	for _, device := range devices {
		counter := filepath.Dir(device) + "/statistics/tx_bytes"
		m[counter] = reading(counter)
	}
	return m
}

func reading(counter string) int64 {
	text, _ := os.ReadFile(counter) // a card may be detached
	n, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return n
}

// Sent is how many bytes the machine has sent since New, which is the most that its cloud can charge for. Without a Watcher it is 0.
func (w *Watcher) Sent() (bytes int64) {
	if w == nil {
		return 0
	}
	for counter, first := range w.meter {
		bytes += max(reading(counter)-first, 0)
	}
	return bytes
}
