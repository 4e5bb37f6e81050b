//go:build amd64

package autosave

import (
	"bytes"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAClassIsAProcessorAndASeriesOfLinux(t *testing.T) {
	const one = "processor\t: 0\nvendor_id\t: A\ncpu family\t: 6\nmodel\t\t: 143\nmodel name\t: B\ncpu MHz\t\t: 2000\nflags\t\t: sse avx\n\nprocessor\t: 1\n"
	class := classOf(one, "6.1.0-9")
	if classOf(strings.Replace(one, "2000", "2100", 1), "6.1.7-12") != class {
		t.Error("a clock's speed or a kernel's fixes make another class")
	}
	for _, other := range []string{classOf(one, "6.10.0"), classOf(one+"\nprocessor\t: 2\n", "6.1.0-9"),
		classOf(strings.Replace(one, " avx", "", 1), "6.1.0-9"), classOf(strings.Replace(one, "143", "85", 1), "6.1.0-9")} {
		if other == class {
			t.Error("another kernel, feature, model or number of cores has the same class")
		}
	}
}

func TestAnImageIsRefusedUnlessItIsWholeAndOfSuchAMachine(t *testing.T) {
	var ahead reading
	ahead.Clocks[unix.CLOCK_REALTIME] = time.Now().Add(time.Hour).UnixNano()
	for cause, im := range map[string]image{"another processor": {Class: "other"}, "damaged": {Class: Class()}, "clock is": {Class: Class(), Clocks: ahead}} {
		dir := must(os.Open(t.TempDir()))
		defer dir.Close()
		if im.write(dir); cause == "damaged" {
			f := openIn(dir, imageName, os.O_WRONLY)
			must(f.WriteAt([]byte{0xff}, 40))
			check(f.Close())
		}
		if _, err := new(Keeper).Load(dir); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestPagesComeBackAsTheyWereOrNotAtAll(t *testing.T) {
	random, memory := rand.New(rand.NewPCG(1, 2)), make([]byte, 20*windowSize)
	var all windows
	for at := 0; at < len(memory); at += page {
		if random.IntN(3) > 0 {
			all.add(uint64(at), false)
			memory[at+random.IntN(page)] = byte(random.IntN(3))
		}
	}
	dir := must(os.Open(t.TempDir()))
	defer dir.Close()
	var s store
	s.open(dir, os.O_RDWR|os.O_CREATE)
	defer s.close()
	all = s.keep(all, func(into []byte, at uint64) { copy(into, memory[at:]) }, nil)
	back := make([]byte, len(memory))
	fill := func() (err error) {
		defer catch(&err)
		s.fill(all, func(data []byte, at uint64) { copy(back[at:], data) })
		return nil
	}
	if err := fill(); err != nil || !bytes.Equal(back, memory) || all.size() != page*int64(len(memory)-bytes.Count(memory, []byte{0})) {
		t.Errorf("%d bytes were kept, and came back otherwise (%v)", all.size(), err)
	}
	must(s.files[all[0].File].WriteAt([]byte{9}, int64(all[0].Index)*windowSize))
	if fill() == nil {
		t.Error("a damaged page came back")
	}
}

func TestDatesNeverGoBackAndComeBackAsTheyWereSet(t *testing.T) {
	c := clocks{epochs: []epoch{{from: 150, offset: -50}, {from: 400, offset: -200}}} // gaps from 100 to 150, and from 250 to 400
	for date := int64(1); date < 600; date++ {
		if step := c.shownDate(date) - c.shownDate(date-1); step < 0 || step > 1 || c.shownDate(c.realDate(date)) != date {
			t.Fatalf("%d shows as %d, and comes back as %d", date, c.shownDate(date), c.shownDate(c.realDate(date)))
		}
	}
}
