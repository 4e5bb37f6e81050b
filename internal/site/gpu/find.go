// Package gpu finds the NVIDIA devices that a pilot was given, and lends each to one job at a time.
package gpu

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
)

// Where a job finds the machine's driver.
const (
	Driver    = "/job-gpu"
	Libraries = Driver + "/lib"
)

const visible = "CUDA_VISIBLE_DEVICES"

// A card is a device as nvidia-smi describes it. Its place in that list need not be the number of its file.
type card struct {
	UUID  string `xml:"uuid"`
	Minor string `xml:"minor_number"`
	MIG   string `xml:"mig_mode>current_mig"`
}

// Find returns a pool of so many of the devices that CUDA_VISIBLE_DEVICES names, or of all for "auto". If that is none, it is nil.
// Without the variable there are none, since a batch system leaves it unset for a job that was given none.
func Find(ctx context.Context, count string) (*Pool, error) {
	names := given(os.Getenv(visible))
	if count != "auto" {
		n, err := strconv.Atoi(cmp.Or(count, "0"))
		if err != nil || n < 0 {
			return nil, fmt.Errorf("%q is neither auto nor a whole number", count)
		} else if n > len(names) {
			return nil, fmt.Errorf("%s names %d, not %d: ask the batch system for them, or on a machine of your own set it, as in %[1]s=0,1", visible, len(names), n)
		}
		names = names[:n]
	}
	if len(names) == 0 {
		return nil, nil //nolint:nilnil // a nil pool is an empty one
	}
	p := &Pool{dev: cmp.Or(os.Getenv("TESS_GPU_DEV"), "/dev"), size: len(names), room: semaphore.NewWeighted(int64(len(names)))}
	smi, err := exec.LookPath("nvidia-smi")
	if err != nil {
		return nil, err
	}
	if p.free, err = findCards(ctx, smi, names); err != nil {
		return nil, err
	}
	for _, path := range p.devices(p.free) {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil, fmt.Errorf("%w (nvidia-modprobe -u -c 0 makes the driver's missing files)", err)
		}
		f.Close()
	}
	if p.driver, err = findLibraries(ctx); err != nil {
		return nil, err
	}
	p.driver[Driver+"/bin/nvidia-smi"] = smi
	return p, nil
}

// given splits the variable's value. Batch systems have several ways to say "none".
func given(value string) []string {
	if slices.Contains([]string{"-1", "10000", "NoDevFiles"}, value) {
		return nil
	}
	return strings.Fields(strings.ReplaceAll(value, ",", " "))
}

// findCards looks up each name, which is a place in nvidia-smi's list or the start of a UUID.
func findCards(ctx context.Context, smi string, names []string) (found []card, err error) {
	out, err := output(ctx, smi, "-q", "-x")
	if err != nil {
		return nil, err
	}
	var all struct {
		Cards []card `xml:"gpu"`
	}
	if err := xml.Unmarshal(out, &all); err != nil {
		return nil, fmt.Errorf("read the answer of %s: %w", smi, err)
	}
	for _, name := range names {
		var meant []card
		for i, c := range all.Cards {
			if name == strconv.Itoa(i) || strings.HasPrefix(c.UUID, name) {
				meant = append(meant, c)
			}
		}
		switch {
		case strings.HasPrefix(name, "MIG-") || len(meant) == 1 && meant[0].MIG == "Enabled":
			return nil, fmt.Errorf("%q in %s is divided by MIG, and only whole devices can be lent", name, visible)
		case len(meant) != 1:
			return nil, fmt.Errorf("%q in %s is not one of the %d devices that nvidia-smi lists", name, visible, len(all.Cards))
		case slices.Contains(found, meant[0]):
			return nil, fmt.Errorf("%s names %s twice", visible, meant[0].UUID)
		}
		found = append(found, meant[0])
	}
	return found, nil
}

// findLibraries returns the driver's libraries, by where jobs find them. They lie beside the libcuda that the pilot would load.
func findLibraries(ctx context.Context) (map[string]string, error) {
	dirs := filepath.SplitList(os.Getenv("LD_LIBRARY_PATH"))
	cache, err := output(ctx, "/sbin/ldconfig", "-p")
	for _, m := range regexp.MustCompile(`\(.*64.*\) => (.*)/libcuda\.so\.1\n`).FindAllSubmatch(cache, -1) {
		dirs = append(dirs, string(m[1]))
	}
	ofDriver := regexp.MustCompile(`^lib(cuda|cudadebugger|nvcuvid|nvoptix|nvidia-.*)\.so`)
	for _, dir := range dirs {
		libraries := map[string]string{}
		entries, _ := os.ReadDir(dir) // the loader passes over such a folder too
		for _, e := range entries {
			if path := filepath.Join(dir, e.Name()); ofDriver.MatchString(e.Name()) && exists(path) {
				libraries[Libraries+"/"+e.Name()] = path
			}
		}
		if libraries[Libraries+"/libcuda.so.1"] != "" {
			return libraries, nil
		}
	}
	return nil, errors.Join(errors.New("the driver's libcuda.so.1 is neither in LD_LIBRARY_PATH nor known to ldconfig"), err)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func output(ctx context.Context, program string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, args...).Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %.200s", program, err, strings.TrimSpace(string(out)))
	}
	return out, nil
}
