package logs

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type hungDisk struct {
	strings.Builder
	mended chan struct{}
}

func (d *hungDisk) Write(p []byte) (int, error) {
	<-d.mended
	return d.Builder.Write(p)
}

func TestALogThatHangsIsWaitedForOnce(t *testing.T) {
	disk := new(hungDisk)
	log := New(disk)
	synctest.Test(t, func(t *testing.T) {
		disk.mended = make(chan struct{})
		began := time.Now()
		for i := range 2000 {
			log.Info(strings.Repeat("x", 1000), "n", i)
		}
		if waited := time.Since(began); waited != patience {
			t.Errorf("the lines took %v", waited)
		}
		close(disk.mended)
		synctest.Wait()
		log.Info("mended")
		got := disk.String()
		if len(got) > mostHeld+4000 || !strings.Contains(got, "n=900\n") || !strings.Contains(got, "dropped") || !strings.HasSuffix(got, "mended\n") {
			t.Errorf("the log has %d bytes, and ends in %q", len(got), got[len(got)-200:])
		}
	})
}

type slowDisk struct{ lines chan string }

func (d slowDisk) Write(p []byte) (int, error) {
	time.Sleep(patience / 4)
	d.lines <- string(p)
	return len(p), nil
}

// The process may exit as soon as its last line is logged.
func TestALineIsWrittenOnReturnThoughAnotherWasUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := slowDisk{make(chan string, 2)}
		log := &writer{out: disk}
		go fmt.Fprintln(log, "first")
		synctest.Wait()
		if fmt.Fprintln(log, "last"); len(disk.lines) != 2 {
			t.Errorf("%d lines of two are written", len(disk.lines))
		}
		time.Sleep(patience)
	})
}

func TestALogThatHasLostItsReaderEndsNoProcess(t *testing.T) {
	const child = "TESS_TEST_CHILD"
	if os.Getenv(child) != "" {
		New(os.Stderr).Info("anybody there?")
		return
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	server := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	server.Env, server.Stderr = append(os.Environ(), child+"=1"), writer
	if err := server.Run(); err != nil {
		t.Error(err)
	}
}
