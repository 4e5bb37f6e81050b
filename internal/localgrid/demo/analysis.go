package demo

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
)

// An event is two muons, each as transverse momentum (GeV), pseudorapidity and azimuth.
type event [2]struct{ Pt, Eta, Phi float32 }

const (
	eventBytes = 24
	lowestMass = 60 // GeV
	binWidth   = 4
)

// histogram counts events by the pair's invariant mass.
type histogram [15]int

// generate makes a file of toy Z decays over a falling background.
func generate(seed uint64, events int) []byte {
	rng := rand.New(rand.NewPCG(seed, 0))
	data := make([]event, events)
	for i := range data {
		mass := 91.19 + 2.5*math.Tan(math.Pi*(rng.Float64()-0.5))
		if mass < 20 || rng.IntN(3) == 0 {
			mass = 50 + 25*rng.ExpFloat64()
		}
		eta, phi := rng.NormFloat64()*0.7, rng.Float64()*math.Pi
		pt := mass / 2 / math.Cosh(eta)
		data[i] = event{{float32(pt), float32(eta), float32(phi)}, {float32(pt), float32(-eta), float32(phi - math.Pi)}}
	}
	file, _ := binary.Append(nil, binary.LittleEndian, data) // fixed-size values always encode
	return file
}

// fill adds the events of a file in which both muons pass the cut.
func (h *histogram) fill(path string, cut float64) error {
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for ; len(file) >= eventBytes; file = file[eventBytes:] {
		field := func(i int) float64 { return float64(math.Float32frombits(binary.LittleEndian.Uint32(file[4*i:]))) }
		mass := math.Sqrt(2 * field(0) * field(3) * (math.Cosh(field(1)-field(4)) - math.Cos(field(2)-field(5))))
		if bin := (mass - lowestMass) / binWidth; min(field(0), field(3)) > cut && bin >= 0 && bin < float64(len(h)) {
			h[int(bin)]++
		}
	}
	return nil
}

func (h *histogram) add(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var part histogram
	if err := json.Unmarshal(text, &part); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for i, n := range part {
		h[i] += n
	}
	return nil
}

func (h *histogram) save(path string) error {
	text, _ := json.Marshal(h)
	return os.WriteFile(path, text, 0o644)
}

func (h *histogram) String() string {
	peak := 1
	for _, n := range h {
		peak = max(peak, n)
	}
	var text strings.Builder
	for i, n := range h {
		fmt.Fprintf(&text, "%5d GeV %8d %s\n", lowestMass+i*binWidth, n, strings.Repeat("#", 50*n/peak))
	}
	return text.String()
}
