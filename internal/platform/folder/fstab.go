package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// ErrUnmounted says that what is written to a folder now may be hidden later.
var ErrUnmounted = errors.New("is not mounted")

// CheckMounted fails with ErrUnmounted if a path lies under a mount point that the machine's fstab lists, and that has nothing mounted on it.
// Unlike any memory of tess's own, that tells even of a disk that has never been seen.
func CheckMounted(path string) error {
	table := cmp.Or(os.Getenv("LIBMOUNT_FSTAB"), "/etc/fstab") // as for mount(8)
	text, err := os.ReadFile(table)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	on, err := MountOf(path)
	if err != nil {
		return err
	}
	if path, err = resolve(path); err != nil {
		return err
	}
	for line := range strings.Lines(string(text)) {
		fields := append(strings.Fields(line), "", "", "", "")
		if strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) || slices.Contains(strings.Split(fields[3], ","), "noauto") {
			continue
		}
		if point := followBeside(path, strings.ReplaceAll(fields[1], `\040`, " "), mostLinks); contains(point, path) && len(point) > len(on.Point) && point != "/" {
			return fmt.Errorf("%s %w: mount it, or if there is to be no disk there, take it out of %s", point, ErrUnmounted, table)
		}
	}
	return nil
}

// mostLinks ends a loop of links.
const mostLinks = 8

// followBeside follows those links in a mount point that lie in folders above a path. It touches no other mount, which might hang.
func followBeside(path, point string, links int) string {
	at := "/"
	for name := range strings.SplitSeq(point, "/") {
		above := at
		if at = filepath.Join(at, name); !contains(above, path) || contains(at, path) {
			continue
		}
		if mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(at)); err != nil || len(mounts) > 0 {
			continue
		}
		if target, err := os.Readlink(at); err == nil && links > 0 {
			if !filepath.IsAbs(target) {
				target = above + "/" + target
			}
			at = followBeside(path, target, links-1)
		}
	}
	return at
}
